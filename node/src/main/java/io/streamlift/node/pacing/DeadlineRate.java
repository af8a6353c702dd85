package io.streamlift.node.pacing;

/** The least rate of work at which a shard's share of the waves ends by a given time. */
final class DeadlineRate {
    /** Streams that are longer than this are too few to be part of an average, and are counted one by one. */
    static final long GIANT_BYTES = 16 << 20;

    /** The average cost of a stream is of about this many. */
    private static final double MEMORY_STREAMS = 20_000;

    private static final double ASSUMED_SHORT_SHARE = 0.5;

    private double streamsPerSecond;
    private long millisLeft;
    private double streams = 1;
    private double cost = Pacer.START_COST;

    void set(WaveOutlook.Goal goal) {
        if (millisLeft == 0) {
            streams = 1;
            cost = Pacer.START_COST;
        }
        streamsPerSecond = goal.streamsPerSecond();
        millisLeft = goal.millisLeft();
    }

    void started() {
        cost += Pacer.START_COST;
        if (++streams > 2 * MEMORY_STREAMS) {
            streams /= 2;
            cost /= 2;
        }
    }

    /** Notes work on a stream that is not a giant. */
    void spent(double amount) {
        cost += amount;
    }

    double rate(double giantBytesLeft) {
        return rate(giantBytesLeft, 0);
    }

    /**
     * The same, without taking a wave's first streams for typical. Those are the busy ones, which are also the longest, and their average
     * would have the wave hurry just when its code is cold. If the others are as long, the rate rises as they are met.
     */
    double cautiousRate(double giantBytesLeft) {
        return rate(giantBytesLeft, ASSUMED_SHORT_SHARE * streamsPerSecond * (double) millisLeft / 1e3);
    }

    private double rate(double giantBytesLeft, double assumedShort) {
        double weight = Math.min(MEMORY_STREAMS, assumedShort);
        double averageCost = (cost + weight * Pacer.START_COST) / (streams + weight);
        return millisLeft == 0 ? 0 : streamsPerSecond * averageCost + giantBytesLeft * 1e3 / millisLeft;
    }
}
