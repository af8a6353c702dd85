package io.streamlift.server.loop;

import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;

/**
 * Spaces a busy loop's turns, so that each carries more.
 *
 * <p>A turn pays for its system calls, packets and flush whatever it carries, and a loop that takes input as it comes
 * spends nearly all its time on those. So the spacing grows while the loop or its machine is busier than it should be, and
 * shrinks to nothing when neither is. See journal/filling-a-batch.md.
 */
final class Linger {
    private static final double WANTED_BUSY_SHARE = 0.45;
    static final double IDLE_SHARE = 0.05;
    private static final long MAX_SPACING_NANOS = 2_000_000;
    private static final long WINDOW_NANOS = 20_000_000;

    /** About what parking oversleeps by. */
    private static final long SLACK_NANOS = 60_000;

    private final DoubleSupplier machineExcess;
    private long spacingNanos;
    private long turnBeganNanos = System.nanoTime();
    private long windowBeganNanos = turnBeganNanos;
    private long workedNanos;

    Linger(DoubleSupplier machineExcess) {
        this.machineExcess = machineExcess;
    }

    /** Waits until the next turn is due. Only on the loop. */
    void afterWork(long beganNanos) {
        long now = System.nanoTime();
        workedNanos += now - beganNanos;
        if (now - windowBeganNanos >= WINDOW_NANOS) {
            steer(now);
        }
        long restNanos = turnBeganNanos + spacingNanos - now - SLACK_NANOS;
        if (restNanos > 0) {
            LockSupport.parkNanos(restNanos);
            now = System.nanoTime();
        }
        turnBeganNanos = now;
    }

    private void steer(long now) {
        double busyShare = (double) workedNanos / (now - windowBeganNanos);
        // A loop with little to do is not what makes the machine busy, and gains nothing by waiting.
        double excess =
                Math.max(busyShare - WANTED_BUSY_SHARE, Math.min(busyShare - IDLE_SHARE, machineExcess.getAsDouble()));
        long change = (long) (excess * (spacingNanos + 4 * SLACK_NANOS) / 2);
        spacingNanos = Math.clamp(spacingNanos + change, 0, MAX_SPACING_NANOS);
        workedNanos = 0;
        windowBeganNanos = now;
    }
}
