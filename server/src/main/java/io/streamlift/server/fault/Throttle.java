package io.streamlift.server.fault;

import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;

/** One direction of a slow disk: threads queue for it, each for as long as its bytes take. */
final class Throttle {
    /** Shorter waits are owed rather than slept, since a sleep takes longer than that. */
    private static final long SHORTEST_WAIT_NANOS = 200_000;

    private static final long RECHECK_NANOS = 20_000_000;

    private final DoubleSupplier bytesPerSecond;
    private long freeAtNanos = System.nanoTime();

    /** A rate of 0 is no limit. */
    Throttle(DoubleSupplier bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    boolean isOn() {
        return bytesPerSecond.getAsDouble() > 0;
    }

    void pass(long bytes) {
        double rate = bytesPerSecond.getAsDouble();
        if (rate <= 0) {
            return;
        }
        long doneAt = reserve((long) (bytes * 1e9 / rate));
        for (long wait = doneAt - System.nanoTime(); wait > SHORTEST_WAIT_NANOS; wait = doneAt - System.nanoTime()) {
            LockSupport.parkNanos(Math.min(wait, RECHECK_NANOS));
            if (bytesPerSecond.getAsDouble() <= 0) {
                forgive();
                return;
            }
        }
    }

    private synchronized long reserve(long nanos) {
        freeAtNanos = Math.max(freeAtNanos, System.nanoTime()) + nanos;
        return freeAtNanos;
    }

    private synchronized void forgive() {
        freeAtNanos = System.nanoTime();
    }
}
