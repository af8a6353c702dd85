package io.streamlift.protocol.registry;

/**
 * Bounds how many steps of one shard's moves and clean-ups may await the registry before no more begin.
 *
 * <p>A registry that is a wave's bottleneck answers no sooner for a longer queue. Its answers only come in larger bursts, which appends
 * wait behind, and in the end it refuses work. So the window narrows as the answers slow down. See journal/registry-backlog.md.
 */
public final class RegistryWindow {
    private static final int LEAST_STEPS = 64;
    private static final int MOST_STEPS = 256;
    private static final int MOST_HURRIED_STEPS = 1_024;

    /** The window times the round trip. It is then 256 steps at 80 ms. */
    private static final double STEP_MILLIS = 20_480;

    private static final double SMOOTHING = 0.25;

    /** A refusal comes at once and empties the window. Without a rest, the whole wave would be offered again as fast as it is refused. */
    private static final long REST_MILLIS = 1_000;

    private int steps;

    /** It grows with each answer and begins again whenever the window is empty, since a round trip from before a wave says little. */
    private int hurriedSteps = MOST_STEPS;

    private double roundTripMillis;
    private long restsUntilMillis = Long.MIN_VALUE;

    public void stepBegan() {
        steps++;
    }

    public void stepEnded() {
        if (--steps == 0) {
            hurriedSteps = MOST_STEPS;
        }
    }

    public void answeredAfter(long millis) {
        roundTripMillis += SMOOTHING * ((double) millis - roundTripMillis);
        if (steps > 0) {
            hurriedSteps = Math.min(MOST_HURRIED_STEPS, hurriedSteps + LEAST_STEPS);
        }
    }

    /** Notes that a request was refused or given up on. */
    public void failedAt(long nowMillis) {
        answeredAfter(REST_MILLIS);
        if (steps >= LEAST_STEPS / 2) {
            restsUntilMillis = nowMillis + REST_MILLIS;
        }
    }

    /** {@code hurried} says that an operator has put speed before latency. */
    public boolean isFull(boolean hurried, long nowMillis) {
        double size = STEP_MILLIS / Math.max(1, roundTripMillis);
        return nowMillis < restsUntilMillis
                || steps >= Math.max(LEAST_STEPS, Math.min(size, hurried ? hurriedSteps : MOST_STEPS));
    }
}
