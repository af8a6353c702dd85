package io.streamlift.workload.traffic;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Nanoseconds since the first phase began, which is negative before it has. */
public final class RunClock {
    public static final long SECOND = 1_000_000_000L;

    private volatile long originNanos = System.nanoTime();

    /** Puts time 0 that far ahead. Until then it is the moment at which the clock was made. */
    public void startIn(Duration delay) {
        originNanos = System.nanoTime() + delay.toNanos();
    }

    public static long nanos(double seconds) {
        return Math.round(seconds * SECOND);
    }

    public static double seconds(long nanos) {
        return (double) nanos / SECOND;
    }

    public long now() {
        return System.nanoTime() - originNanos;
    }

    /** Returns the time on waking. It parks rather than spins, to leave small machines their cores. */
    public long sleepUntil(long time) {
        long now = now();
        while (now < time) {
            if (Thread.currentThread().isInterrupted()) {
                throw new IllegalStateException("the run was interrupted");
            }
            LockSupport.parkNanos(time - now);
            now = now();
        }
        return now;
    }

    /** Polls until the condition holds or the time has come, and says whether it holds. */
    public boolean await(BooleanSupplier condition, long deadline) {
        while (!condition.getAsBoolean()) {
            if (now() >= deadline) {
                return false;
            }
            sleepUntil(now() + SECOND / 50);
        }
        return true;
    }
}
