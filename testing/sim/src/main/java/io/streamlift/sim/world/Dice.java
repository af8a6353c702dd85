package io.streamlift.sim.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Seeded chance. Each part of a world forks its own, so that a change to one part leaves the others' draws alone. */
public final class Dice {
    private final SplittableRandom random;

    public Dice(long seed) {
        this.random = new SplittableRandom(seed);
    }

    public Dice fork() {
        return new Dice(random.nextLong());
    }

    public long anyLong() {
        return random.nextLong();
    }

    public boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Both ends included. */
    public int between(int low, int high) {
        return random.nextInt(low, high + 1);
    }

    /** Spread evenly over the orders of magnitude, as delays and sizes are in life. {@code low} must be positive. */
    public long spread(long low, long high) {
        return (long) (low * StrictMath.pow((high + 1.0) / low, random.nextDouble()));
    }

    /** A duration of that spread, exact to the nanosecond. */
    public Duration spread(Duration low, Duration high) {
        return Duration.ofNanos(spread(low.toNanos(), high.toNanos()));
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** That many of the choices, in random order. */
    public <T> List<T> some(int count, List<T> choices) {
        List<T> shuffled = new ArrayList<>(choices);
        Collections.shuffle(shuffled, random);
        return List.copyOf(shuffled.subList(0, Math.min(count, shuffled.size())));
    }

    public UUID uuid() {
        return new UUID(random.nextLong(), random.nextLong());
    }
}
