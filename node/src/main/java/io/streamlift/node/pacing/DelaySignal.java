package io.streamlift.node.pacing;

/**
 * Watches one of a shard's waits, and says how many are longer than background work may make them.
 *
 * <p>No fixed threshold suits every machine, so it tracks the wait's 99th percentile. The baseline is that percentile while
 * background work cannot be the cause, and the limit is a margin above the baseline. On a noisy host the percentile swings by itself, so
 * the margin follows its mean deviation, as TCP's retransmission timeout does. See journal/noisy-hosts.md.
 */
final class DelaySignal {
    /** Clients may see 2 ms or a quarter more. Some of that is spent in their sockets, where no node can time it. */
    private static final double MARGIN_NANOS = 1_500_000;

    private static final double MARGIN_SHARE = 0.2;

    /** Work that is ahead of its schedule gets only this part of the margin. */
    private static final double SPARE_SHARE = 1 / 3.0;

    /** Only a baseline that is close to this already may take the limit beyond it. */
    private static final double MOST_NANOS = 18_000_000;

    private static final double DEVIATIONS = 4;

    /**
     * Where the host alone takes waits past {@link #MOST_NANOS}, work may also double them, but add no more than this. The worst hosts
     * then set the cluster's percentile, so they get the least in proportion.
     */
    private static final double NOISY_MARGIN_NANOS = 50_000_000;

    /** With its way to the client and back, a wait this long is past what any append's 99th percentile should be. */
    private static final long LONG_NANOS = 15_000_000;

    /** In a step with fewer waits than this, each counts as one of this many. */
    private static final double FEW = 50;

    /** One stall raises the tracked percentile no more than this share of slow waits would. */
    private static final double MOST_TRACKED_SHARE = 0.05;

    private static final double TRACKING_GAIN = 6;
    private static final double BASELINE_GAIN = 0.1;
    private static final double DEVIATION_GAIN = 0.05;

    /** Under work the deviation can only fall, and takes about a minute for that, since a host's bad spells return. */
    private static final double FORGETTING = 0.004;

    /** How much of the wait is known not to come from background work. */
    enum Cause {
        /** There is none. */
        NO_WORK,
        /** The least that must be done has gone on for so long that a cut has evidently not helped. */
        LEAST_WORK,
        UNKNOWN
    }

    /** The shares of a step's waits that were over the limit, and over the lower one for work that could as well wait. */
    record Late(double overLimit, double overSpare) {
        Late max(Late other) {
            return new Late(Math.max(overLimit, other.overLimit), Math.max(overSpare, other.overSpare));
        }
    }

    private double recentNanos = 2_000_000;
    private double baselineNanos = recentNanos;
    private double restingNanos = recentNanos;
    private double deviationNanos;
    private double limitNanos = Double.MAX_VALUE;
    private double spareNanos = Double.MAX_VALUE;

    // The waits of this step.
    private int count;
    private int overRecent;
    private int overLimit;
    private int overSpare;
    private int overLong;

    void observe(long nanos) {
        count++;
        overRecent += (double) nanos > recentNanos ? 1 : 0;
        overLimit += (double) nanos > limitNanos ? 1 : 0;
        overSpare += (double) nanos > spareNanos ? 1 : 0;
        overLong += nanos > LONG_NANOS ? 1 : 0;
    }

    /** How many there have been in this step. */
    int waits() {
        return count;
    }

    /** Whether the wait is so long without any work that its margin is a share of it, and more than the least. */
    boolean hasWideMargin() {
        return MARGIN_SHARE * (Math.max(restingNanos, baselineNanos) + deviationNanos) > MARGIN_NANOS;
    }

    /** Forgets the noise if most of this step's waits were long, as they are not when a machine only stalls now and then. */
    void ruleOutNoiseIfMostAreLong() {
        deviationNanos = 2 * overLong > count ? 0 : deviationNanos;
    }

    /** Judges the waits since the last call. From now on both limits are at least {@code leastNanos}. */
    Late step(Cause cause, double leastNanos) {
        double all = Math.max(FEW, count);
        Late late = new Late(overLimit / all, overSpare / all);
        double limitForNoise = limitForNoise();
        if (count > 0) {
            recentNanos *= 1 + TRACKING_GAIN * (Math.min(overRecent / all, MOST_TRACKED_SHARE) - 0.01 * count / all);
            learn(cause);
        }
        // A baseline that was learnt under the least work has some of that work's harm in it.
        double limit =
                Math.max(restingNanos + marginAbove(restingNanos), baselineNanos + marginAbove(baselineNanos) / 2);
        limit = Math.min(limit, baselineNanos + marginAbove(baselineNanos));
        limitNanos = Math.max(leastNanos, Math.max(limit, limitForNoise));
        spareNanos = Math.max(leastNanos, Math.min(limitNanos, restingNanos + SPARE_SHARE * marginAbove(restingNanos)));
        count = 0;
        overRecent = 0;
        overLimit = 0;
        overSpare = 0;
        overLong = 0;
        return late;
    }

    private double limitForNoise() {
        double swing = DEVIATIONS * deviationNanos;
        boolean isNoisy = swing > marginAbove(baselineNanos) && baselineNanos + swing > MOST_NANOS;
        return baselineNanos + swing + (isNoisy ? Math.min(baselineNanos, NOISY_MARGIN_NANOS) : 0);
    }

    private static double marginAbove(double nanos) {
        return Math.max(MARGIN_NANOS, Math.min(MOST_NANOS - nanos, MARGIN_SHARE * nanos));
    }

    /** What was learnt under work lasts only as long as it is seen. And a wait that has halved was never the machine's own. */
    private void learn(Cause cause) {
        double change = Math.abs(recentNanos - baselineNanos) - deviationNanos;
        deviationNanos += cause != Cause.UNKNOWN ? DEVIATION_GAIN * change : FORGETTING * Math.min(0, change);
        double target = cause != Cause.UNKNOWN
                ? recentNanos
                : Math.min(baselineNanos, Math.clamp(restingNanos, recentNanos, 2 * recentNanos));
        baselineNanos += BASELINE_GAIN * (target - baselineNanos);
        restingNanos = cause == Cause.NO_WORK ? baselineNanos : restingNanos;
    }
}
