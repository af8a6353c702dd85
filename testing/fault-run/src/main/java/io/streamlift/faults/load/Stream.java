package io.streamlift.faults.load;

import io.streamlift.faults.history.Outcome;
import java.util.concurrent.atomic.AtomicLong;

/** A stream of the run, and what its clients have learnt. That steers the load; the checker does not rely on it. */
public final class Stream {
    private final String name;
    private final AtomicLong length = new AtomicLong();
    private final AtomicLong first = new AtomicLong();
    private volatile boolean lost;
    private volatile boolean deleted;

    Stream(String name) {
        this.name = name;
    }

    String name() {
        return name;
    }

    long length() {
        return length.get();
    }

    boolean isLost() {
        return lost;
    }

    boolean isDeleted() {
        return deleted;
    }

    /** Whether it is lost, or deleted for good. */
    boolean isOver() {
        return lost || deleted;
    }

    /** No event below this is kept. */
    long first() {
        return first.get();
    }

    void learnFirst(long atLeast) {
        first.accumulateAndGet(atLeast, Math::max);
    }

    /** It was lost, and has been recovered with so many events. */
    void recovered(long events) {
        length.set(events);
        lost = false;
    }

    void recoveredWhole() {
        lost = false;
    }

    void learn(Outcome outcome, long atLeast) {
        length.accumulateAndGet(atLeast, Math::max);
        if (outcome == Outcome.LOST) {
            lost = true;
        } else if (outcome == Outcome.DELETED) {
            deleted = true;
        }
    }
}
