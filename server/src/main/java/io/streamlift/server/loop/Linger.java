package io.streamlift.server.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces a busy loop's turns, so that each carries more.
 *
 * <p>A turn pays for its system calls and wake-ups whatever it carries, and a loop that takes input as it comes spends
 * nearly all its time on those. So the spacing grows while the loop is busier than it should be, and shrinks to nothing
 * when it is not. See journal/filling-a-batch.md.
 */
final class Linger {
    private static final double WANTED_BUSY_SHARE = 0.35;
    private static final long MAX_SPACING_NANOS = 1_500_000;
    private static final long WINDOW_NANOS = 20_000_000;

    /** About what parking oversleeps by. */
    private static final long SLACK_NANOS = 60_000;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private long spacingNanos;
    private long turnBeganNanos = System.nanoTime();
    private long windowBeganNanos = turnBeganNanos;
    private long processorNanos;

    /** Only on the loop. */
    void afterTurn() {
        long now = System.nanoTime();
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
        long used = THREADS.getCurrentThreadCpuTime();
        double busyShare = (double) (used - processorNanos) / (now - windowBeganNanos);
        long change = (long) ((busyShare - WANTED_BUSY_SHARE) * (spacingNanos + 4 * SLACK_NANOS) / 2);
        spacingNanos = Math.clamp(spacingNanos + change, 0, MAX_SPACING_NANOS);
        processorNanos = used;
        windowBeganNanos = now;
    }
}
