package io.streamlift.client.core;

import io.streamlift.client.core.Incidents.Excuse;
import io.streamlift.protocol.client.Response;
import java.util.Queue;

/**
 * Decides when the new calls for one node are refused unsent. A queue that forms in a burst or an outage drains by itself,
 * and is left alone. One that has both stood for a while and grown long is overload, as in CoDel. From then on a call that
 * would have to wait is refused as it arrives, which costs its caller no time.
 */
final class Shedding {
    private static final long SHORT_MILLIS = 10;
    private static final long STANDING_MILLIS = 1_000;

    /** Subscribers that reconnect all read at once, for some seconds. Those reads hold up no append, so they may wait. */
    private static final long READS_STANDING_MILLIS = 10_000;

    private static final long LONG_MILLIS = 250;

    /** This leaves a call time to be answered within two seconds. */
    private static final long LONG_AFTER_SLOWDOWN_MILLIS = 1_500;

    /** Several times what the largest failovers take. */
    private static final long LONG_AFTER_FAILOVER_MILLIS = 5_000;

    /** Under overload, the queue is kept to about this. */
    private static final long WANTED_MILLIS = 50;

    /** A queue that is short for a moment does not end an overload. It lasts until nothing has been refused for this long. */
    private static final long RELIEF_MILLIS = 2_000;

    final SendQueue calls;
    private final Queue<Call> queue;
    private final long standingMillis;
    private long shortMillis;
    private long overloadedUntilMillis = Long.MIN_VALUE;

    Shedding(SendQueue calls) {
        this.calls = calls;
        this.queue = calls.waiting;
        this.standingMillis = calls.kind == SendQueue.Kind.READ ? READS_STANDING_MILLIS : STANDING_MILLIS;
    }

    /** To be called whenever calls have left the queue, and before one joins it. */
    void observe(long nowMillis) {
        if (waitMillis(nowMillis) < SHORT_MILLIS) {
            shortMillis = nowMillis;
        }
    }

    /**
     * Must be called regularly.
     *
     * @param window if it says that the node is slow, the queue is kept short by other means, so it is enough that it stands
     * @param excuse what else may explain a queue. Nothing explains an overload that began before it
     */
    void judge(long nowMillis, Response.Window window, Excuse excuse) {
        long longMillis = excuse == Excuse.SLOWDOWN ? LONG_AFTER_SLOWDOWN_MILLIS : LONG_MILLIS;
        boolean standing = nowMillis - shortMillis > standingMillis
                && (window.slow() || waitMillis(nowMillis) > longMillis)
                && !calls.holdsOnlyAFew(window);
        boolean excused = excuse == Excuse.OUTAGE
                || (excuse == Excuse.FAILOVER && waitMillis(nowMillis) <= LONG_AFTER_FAILOVER_MILLIS);
        if (isBackedUp(nowMillis) && ((standing && !excused) || isOverloaded(nowMillis))) {
            overloadedUntilMillis = nowMillis + RELIEF_MILLIS;
        }
    }

    boolean isOverloaded(long nowMillis) {
        return nowMillis < overloadedUntilMillis;
    }

    /** Whether calls are being held back for longer than they should be. */
    boolean isBackedUp(long nowMillis) {
        return waitMillis(nowMillis) > WANTED_MILLIS;
    }

    boolean refusesOnArrival(Call call, long nowMillis) {
        return isOverloaded(nowMillis) && call.isSheddable() && (call.hasWaited || isBackedUp(nowMillis));
    }

    /** Whether a call that is in the queue has waited too long, for an overloaded node or for its own deadline. */
    boolean refusesWaiting(Call call, long nowMillis) {
        long waitedMillis = nowMillis - call.queuedMillis;
        return (isOverloaded(nowMillis) && call.isSheddable() && waitedMillis > 3 * WANTED_MILLIS)
                || waitedMillis > call.deadlineMillis - nowMillis;
    }

    private long waitMillis(long nowMillis) {
        return queue.isEmpty() ? 0 : nowMillis - queue.element().queuedMillis;
    }
}
