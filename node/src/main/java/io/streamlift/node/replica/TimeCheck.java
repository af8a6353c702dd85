package io.streamlift.node.replica;

import io.streamlift.node.batch.Peers;
import io.streamlift.node.batch.Turn;
import io.streamlift.protocol.registry.KeptTime;
import java.util.ArrayDeque;

/**
 * Has another machine look at the time before an event is stamped, and after a takeover. A machine that was suspended with both its clocks cannot
 * notice that by itself, and on waking would stamp events early, or show again what another leader has hidden.
 */
public final class TimeCheck {
    /** Long enough to connect again, and short enough for the call to be served all the same. */
    private static final long PATIENCE_MILLIS = 1_000;

    /** It takes two machines to show that this one's clocks have stood still, and one slow peer should delay nothing. */
    private static final int PEERS_AT_FIRST = 2;

    private static final int PEERS_WHEN_LATE = 8;

    private record Waiter(long question, long askedMillis, long sinceAwakeMillis, Runnable passed) {}

    private final Peers peers;
    private final SteadyClock clock;
    private final Turn turn;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long passed;
    private long passedAskedMillis = Long.MIN_VALUE;
    private boolean due;

    /** Advances by ticks, so that a node which was itself paused does not blame its peers. */
    private long awakeMillis;

    TimeCheck(Peers peers, SteadyClock clock, Turn turn) {
        this.peers = peers;
        this.clock = clock;
        this.turn = turn;
    }

    /** Returns the number of a question that leaves after now. The task runs when that has passed, unless it has already. */
    public long ask(Runnable task) {
        long question = peers.nextTimeQuestion();
        if (waiters.isEmpty() && !peers.mayTellTheTime(PATIENCE_MILLIS)) {
            passed = question;
            passedAskedMillis = turn.nowMillis();
        } else {
            waiters.add(new Waiter(question, turn.nowMillis(), awakeMillis, task));
            due = true;
            turn.open();
        }
        return question;
    }

    public boolean hasPassed(long question) {
        return question <= passed;
    }

    /** Whether a question has passed that was asked after that moment of the monotonic clock. */
    public boolean hasPassedSince(long monotonicMillis) {
        return passedAskedMillis > monotonicMillis;
    }

    /** A peer that is ahead may be the wrong one, so its answer passes only once the clock has followed it. */
    public void answered(long question, KeptTime time) {
        if (time.exists() && !clock.stampsEarlierThan(time)) {
            while (!waiters.isEmpty() && waiters.element().question() <= question) {
                passNext();
            }
        }
    }

    public void tick(long elapsedMillis) {
        awakeMillis += elapsedMillis;
        while (!waiters.isEmpty()
                && (awakeMillis - waiters.element().sinceAwakeMillis() >= PATIENCE_MILLIS
                        || !peers.mayTellTheTime(PATIENCE_MILLIS))) {
            clock.followLonePeer(waiters.element().askedMillis());
            passNext();
        }
        if (!waiters.isEmpty() && awakeMillis - waiters.element().sinceAwakeMillis() > elapsedMillis) {
            peers.putTimeQuestion(PEERS_WHEN_LATE);
        }
    }

    void flush() {
        if (due) {
            due = false;
            peers.putTimeQuestion(PEERS_AT_FIRST);
        }
    }

    private void passNext() {
        Waiter waiter = waiters.remove();
        passed = waiter.question();
        passedAskedMillis = waiter.askedMillis();
        waiter.passed().run();
    }
}
