package io.streamlift.client.core;

import io.streamlift.client.core.Incidents.Excuse;
import io.streamlift.protocol.client.Response;
import java.util.Queue;

/**
 * Decides when the new calls for one node are refused unsent. A queue that forms in a burst or an outage drains by itself,
 * and is left alone. Once it has stood for a while, a call is refused as it arrives if it would wait for longer than it may.
 *
 * <p>Any call may wait until its deadline, but for an impatient append. When those would wait for long the node is overloaded,
 * and their queue is kept short from then on, as in CoDel. See journal/refusing-in-time.md.
 */
final class Shedding {
    private static final long SHORT_MILLIS = 10;
    private static final long STANDING_MILLIS = 700;

    /**
     * A queue must also have stood for this many ticks of an open connection. One that formed while the client was connecting, or was
     * itself stalled, says nothing of the node.
     */
    private static final int STANDING_TICKS = Dispatcher.ticks(500);

    private static final long LONG_MILLIS = 600;

    /** This leaves a call time to be answered within two seconds. */
    private static final long LONG_AFTER_SLOWDOWN_MILLIS = 1_500;

    /** Several times what the largest failovers take. */
    private static final long LONG_AFTER_FAILOVER_MILLIS = 5_000;

    /** Under overload, the queue is kept to about this. */
    private static final long WANTED_MILLIS = 50;

    /** A call that has waited for this long when an overload shows is too old for a prompt refusal, and is served if that can be soon. */
    private static final long PROMPT_MILLIS = 200;

    private static final long SPARED_MILLIS = 1_000;

    /** A queue that is short for a moment does not end an overload. It lasts until nothing has been refused for this long. */
    private static final long RELIEF_MILLIS = 2_000;

    /** A queue that has grown more than this many times over while one call waited has met a stall, which shows no pace. */
    private static final int MOST_GROWTH = 4;

    private static final long TOO_LATE_MILLIS = 1_000;

    final SendQueue calls;
    private final Queue<Call> queue;
    private long shortMillis;
    private int ticksSinceShort;
    private long overloadedSinceMillis;
    private long overloadedUntilMillis = Long.MIN_VALUE;

    Shedding(SendQueue calls) {
        this.calls = calls;
        this.queue = calls.waiting;
    }

    /** To be called whenever calls have left the queue, and before one joins it. */
    void observe(long nowMillis) {
        if (oldestMillis(nowMillis) < SHORT_MILLIS) {
            shortMillis = nowMillis;
            ticksSinceShort = 0;
        }
    }

    /**
     * Must be called for appends at each tick of an open connection. Reads hold up no append, so only their deadlines bound their queue.
     *
     * @param window if it says that the node is slow, the queue is kept short by other means, so it is enough that it stands
     * @param excuse what else may explain a queue. Nothing explains an overload that began before it
     */
    void judge(long nowMillis, Response.Window window, Excuse excuse) {
        boolean isLong = switch (excuse) {
            case NONE -> window.slow() || expectedMillis(nowMillis) > LONG_MILLIS;
            // The pace of such a moment says nothing of the next.
            case SLOWDOWN -> window.slow() || oldestMillis(nowMillis) > LONG_AFTER_SLOWDOWN_MILLIS;
            case FAILOVER -> oldestMillis(nowMillis) > LONG_AFTER_FAILOVER_MILLIS;
            case OUTAGE -> false;
        };
        ticksSinceShort = Math.min(ticksSinceShort + 1, STANDING_TICKS);
        boolean begins =
                isLong && isStanding(nowMillis) && ticksSinceShort == STANDING_TICKS && !calls.holdsOnlyAFew(window);
        if (isBackedUp(nowMillis) && (begins || isOverloaded(nowMillis))) {
            overloadedSinceMillis = isOverloaded(nowMillis) ? overloadedSinceMillis : nowMillis;
            overloadedUntilMillis = nowMillis + RELIEF_MILLIS;
        }
    }

    boolean isOverloaded(long nowMillis) {
        return nowMillis < overloadedUntilMillis;
    }

    /** Whether calls are being held back for longer than they should be. */
    boolean isBackedUp(long nowMillis) {
        return oldestMillis(nowMillis) > WANTED_MILLIS;
    }

    boolean refusesOnArrival(Call call, long nowMillis) {
        if (isOverloaded(nowMillis) && call.isSheddable()) {
            return call.hasWaited || isBackedUp(nowMillis);
        }
        return isStanding(nowMillis)
                && SendQueue.Kind.of(call).isNew()
                && !call.inDoubt
                && isHopeless(call, expectedMillis(nowMillis), nowMillis + expectedMillis(nowMillis));
    }

    /** Whether a call that leaves its queue at that time, after so long a wait, would be served just too late. */
    static boolean isHopeless(Call call, long waitedMillis, long leavingMillis) {
        return waitedMillis > TOO_LATE_MILLIS && call.deadlineMillis - leavingMillis < TOO_LATE_MILLIS;
    }

    /** Whether a call that is in the queue has waited too long for an overloaded node. */
    boolean refusesWaiting(Call call, long nowMillis) {
        boolean isSpared = call.queuedMillis < overloadedSinceMillis - PROMPT_MILLIS;
        return call.isSheddable() && nowMillis - call.queuedMillis > (isSpared ? SPARED_MILLIS : 3 * WANTED_MILLIS);
    }

    private boolean isStanding(long nowMillis) {
        return nowMillis - shortMillis > STANDING_MILLIS;
    }

    /** How long a call would wait that joined now, at the pace at which the calls ahead of the oldest have left. */
    private long expectedMillis(long nowMillis) {
        Call oldest = queue.peek();
        if (oldest == null || (long) oldest.queuedBehind * MOST_GROWTH < queue.size()) {
            return oldestMillis(nowMillis) / 2;
        }
        return oldestMillis(nowMillis) * queue.size() / oldest.queuedBehind;
    }

    private long oldestMillis(long nowMillis) {
        return queue.isEmpty() ? 0 : nowMillis - queue.element().queuedMillis;
    }
}
