package io.streamlift.sim.world;

import java.time.Duration;

/** One machine's idea of the time. */
public final class Clock {
    private static final long START_WALL_MILLIS = 1_800_000_000_000L;

    private final World world;
    private long originNanos;
    private long skewMillis;
    private double drift;
    private long driftsSinceNanos;
    private long pastErrorNanos;
    private boolean gained;

    public Clock(World world, Dice dice) {
        this.world = world;
        // A monotonic clock may start anywhere, below zero too.
        this.originNanos = dice.anyLong() >> 4;
    }

    public long nanoTime() {
        return originNanos + world.nowNanos() + driftedNanos();
    }

    public long wallMillis() {
        return START_WALL_MILLIS + world.nowNanos() / 1_000_000 + skewMillis;
    }

    public long skewMillis() {
        return skewMillis;
    }

    /** Moves the monotonic clock on, as a timer that runs fast would. */
    public void gain(Duration gain) {
        originNanos += gain.toNanos();
        pastErrorNanos += gain.toNanos();
        gained = true;
    }

    /** From now on the monotonic clock runs at this rate, where 1 is right. The time of day is not affected. */
    public void runTimerAt(double rate) {
        originNanos += driftedNanos();
        pastErrorNanos = timerErrorNanos();
        gained |= rate > 1;
        driftsSinceNanos = world.nowNanos();
        drift = rate - 1;
    }

    /** All that the monotonic clock has gained, plus all that it has lost. */
    public long timerErrorNanos() {
        return pastErrorNanos + Math.abs(driftedNanos());
    }

    public boolean hasGained() {
        return gained;
    }

    private long driftedNanos() {
        return (long) (drift * (double) (world.nowNanos() - driftsSinceNanos));
    }

    /** Makes the time of day jump to this far from the truth. */
    public void skewBy(Duration skew) {
        skewMillis = skew.toMillis();
    }
}
