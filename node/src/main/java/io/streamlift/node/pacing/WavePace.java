package io.streamlift.node.pacing;

/**
 * The rates at which one shard should work on waves. Each is the work that is left, divided by the time that is left for it. The harm
 * to appends grows faster than the pace, so an even one does the least. See journal/what-a-wave-costs-appends.md.
 */
final class WavePace {
    /** With the time that a node takes to hear of a wave and to end its last moves, that is under two minutes. */
    static final long AIM_MILLIS = 108_000;

    /** Ending in 70 s adds about a millisecond more to the appends' 99th percentile, so it is for nodes where that is small beside the rest. */
    static final long QUICK_AIM_MILLIS = 65_000;

    /** A shard that has fallen behind ends late, rather than pass its even pace by more than this. */
    private static final double MOST_CATCH_UP = 1.25;

    /** Nor does it sprint to make up a moment at the end. */
    private static final long LEAST_CATCH_UP_MILLIS = 6_000;

    /** In a wave's first seconds its code is cold on every node, and streams are still being counted and surveyed. */
    private static final double EASING_MILLIS = 8_000;

    private static final double LEAST_EASED_SHARE = 0.04;

    /** What a shard may send whatever the strain, for handing back and cleaning up. */
    private static final double FLOOR = 2 * RateController.FLOOR;

    /** In a wave, its floor is what the {@link WaveOutlook#usual} pace needs, within these bounds. */
    private static final double LEAST_WAVE_FLOOR = 4 << 20;

    private static final double MOST_WAVE_FLOOR = 24 << 20;

    /**
     * In the units of {@link Cost}, a second.
     *
     * @param floor applies whatever the strain
     * @param aim applies while appends are within their margin
     * @param due is what the operators' deadlines ask
     * @param activeToIdle the work of active streams and long copies, other than busy giants, as a multiple of that of starting the idle streams
     */
    record Rates(double floor, double aim, double due, double activeToIdle) {}

    final StreamCosts costs = new StreamCosts();

    private WaveOutlook outlook = WaveOutlook.NONE;
    private double done;
    private long inWavesMillis;

    void expect(WaveOutlook latest) {
        if (!outlook.hasWaves()) {
            costs.forgetSamples();
        }
        if (!outlook.hasWaves() || latest.ageMillis() < outlook.ageMillis()) {
            done = 0;
        }
        inWavesMillis = outlook.hasWaves() ? inWavesMillis + Math.max(0, latest.ageMillis() - outlook.ageMillis()) : 0;
        outlook = latest;
    }

    /** A refund is a negative cost, and may be of work that was charged before this wave began. */
    void spent(double cost) {
        done = Math.max(0, done + cost);
    }

    boolean isUnderWay() {
        return outlook.hasWaves();
    }

    /** The share of its rates that a shard under load should take by now. A wave that joins others does not begin that anew. */
    double easedShare() {
        double elapsed = (double) inWavesMillis / EASING_MILLIS;
        return isUnderWay() ? Math.clamp(elapsed * elapsed, LEAST_EASED_SHARE, 1) : 1;
    }

    Rates rates(LongCopies.Left copies, boolean quick) {
        if (!outlook.hasWaves()) {
            return new Rates(FLOOR, Double.MAX_VALUE, 0, 1);
        }
        double costOfAStream = costs.ofOneIn(outlook.streamsLeft());
        double unstarted = outlook.streamsLeft() * costOfAStream;
        double activeWork = costs.ofKnown() + copies.bytes() - copies.busyBytes();
        double left = Math.max(1, unstarted + copies.bytes());
        long aimMillis = quick ? QUICK_AIM_MILLIS : AIM_MILLIS;
        double inTime = perSecond(left, Math.max(1, aimMillis - outlook.ageMillis()));
        double mean = perSecond(done + left, aimMillis);
        double catchUp = Math.clamp(perSecond(left, LEAST_CATCH_UP_MILLIS), mean, MOST_CATCH_UP * mean);
        double even = Math.min(inTime, catchUp);
        return new Rates(
                Math.clamp(outlook.usual().rate(costOfAStream, copies.bytes()), LEAST_WAVE_FLOOR, MOST_WAVE_FLOOR),
                Math.max(FLOOR, even),
                outlook.due().rate(costOfAStream, copies.dueBytes()),
                activeWork / Math.max(1, costs.ofStartingUnknown(outlook.streamsLeft())));
    }

    private static double perSecond(double work, long millis) {
        return work * 1e3 / (double) millis;
    }
}
