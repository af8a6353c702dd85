package io.streamlift.node.pacing;

/**
 * Watches one of a shard's waits, and says how many are longer than background work may make them.
 *
 * <p>No fixed threshold suits every machine, so it tracks the wait's 99th percentile. The baseline is that percentile while
 * background work cannot be the cause, and the limit is a margin above the baseline.
 */
final class DelaySignal {
    /** Clients may see 2 ms or a quarter more. Some of that is spent in their sockets, where no node can time it. */
    private static final double MARGIN_NANOS = 1_500_000;

    private static final double MARGIN_SHARE = 0.2;

    /** Only a baseline that is close to this already may take the limit beyond it. */
    private static final double MOST_NANOS = 18_000_000;

    /** In a tick with fewer waits than this, each counts as one of this many. */
    private static final double FEW = 10;

    /** One stall raises the tracked percentile no more than this share of slow waits would. */
    private static final double MOST_TRACKED_SHARE = 0.1;

    private static final double BASELINE_GAIN = 0.02;

    /** How much of the wait is known not to come from background work. */
    enum Cause {
        /** There is none. */
        NO_WORK,
        /** The least that must be done has gone on for so long that a cut has evidently not helped. */
        LEAST_WORK,
        UNKNOWN
    }

    private double recentNanos = 2_000_000;
    private double baselineNanos = recentNanos;
    private double restingNanos = recentNanos;
    private double limitNanos = Double.MAX_VALUE;

    // The waits of this tick.
    private int count;
    private int overRecent;
    private int overLimit;

    void observe(long nanos) {
        count++;
        overRecent += (double) nanos > recentNanos ? 1 : 0;
        overLimit += (double) nanos > limitNanos ? 1 : 0;
    }

    boolean hasWaits() {
        return count > 0;
    }

    /** Returns the share of the waits since the last call that were over the limit. From now on that is at least {@code leastNanos}. */
    double tick(Cause cause, double leastNanos) {
        double all = Math.max(FEW, count);
        double share = overLimit / all;
        if (count > 0) {
            recentNanos *= 1 + 2 * (Math.min(overRecent / all, MOST_TRACKED_SHARE) - 0.01 * count / all);
            learn(cause);
        }
        double limit = Math.max(baselineNanos + MARGIN_NANOS, Math.min(MOST_NANOS, (1 + MARGIN_SHARE) * baselineNanos));
        limitNanos = Math.max(leastNanos, limit);
        count = 0;
        overRecent = 0;
        overLimit = 0;
        return share;
    }

    /** What was learnt under work lasts only as long as it is seen. And a wait that has halved was never the machine's own. */
    private void learn(Cause cause) {
        double target = cause != Cause.UNKNOWN
                ? recentNanos
                : Math.min(baselineNanos, Math.clamp(restingNanos, recentNanos, 2 * recentNanos));
        baselineNanos += BASELINE_GAIN * (target - baselineNanos);
        restingNanos = cause == Cause.NO_WORK ? baselineNanos : restingNanos;
    }
}
