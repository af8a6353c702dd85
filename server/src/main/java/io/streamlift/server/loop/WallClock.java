package io.streamlift.server.loop;

import java.util.function.LongSupplier;

/**
 * The time of day, without jumps. A system clock that leapt ahead would make the node forget event ids early (P6), so
 * this one follows the monotonic clock and only runs a little fast or slow until it meets the system's.
 */
public final class WallClock {
    /** How often {@link #steer} is to be called. */
    public static final long STEER_MILLIS = 1000;

    /** At this rate the 150 s for which ids are kept are still more than the 120 s promised. */
    private static final double MAX_SLEW = 0.05;

    private final LongSupplier nanoTime;
    private final LongSupplier systemMillis;
    private volatile Course course;

    private record Course(long sinceNanos, double startMillis, double rate) {
        double millisAt(long nanos) {
            return startMillis + (nanos - sinceNanos) * rate / 1e6;
        }
    }

    public WallClock(LongSupplier nanoTime, LongSupplier systemMillis) {
        this.nanoTime = nanoTime;
        this.systemMillis = systemMillis;
        this.course = new Course(nanoTime.getAsLong(), (double) systemMillis.getAsLong(), 1);
    }

    public long millis() {
        return (long) course.millisAt(nanoTime.getAsLong());
    }

    /** Sets the rate until the next call. One thread at a time. */
    public void steer() {
        long nanos = nanoTime.getAsLong();
        double now = course.millisAt(nanos);
        double behindMillis = systemMillis.getAsLong() - now;
        course = new Course(nanos, now, 1 + Math.clamp(behindMillis / (2 * STEER_MILLIS), -MAX_SLEW, MAX_SLEW));
    }
}
