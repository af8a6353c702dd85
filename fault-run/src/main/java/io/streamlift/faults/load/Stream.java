package io.streamlift.faults.load;

import io.streamlift.faults.history.Outcome;
import java.util.concurrent.atomic.AtomicLong;

/** A stream of the run, and what its clients have learnt. That steers the load; the checker does not rely on it. */
final class Stream {
    private final String name;
    private final AtomicLong length = new AtomicLong();
    private volatile boolean lost;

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

    void learn(Outcome outcome, long atLeast) {
        length.accumulateAndGet(atLeast, Math::max);
        if (outcome == Outcome.LOST) {
            lost = true;
        }
    }
}
