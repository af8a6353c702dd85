package io.streamlift.node.pacing;

/** The least rate of work at which a shard's share of the waves ends by a given time. */
final class DeadlineRate {
    /** Streams that are longer than this are too few to be part of an average, and are counted one by one. */
    static final long GIANT_BYTES = 16 << 20;

    /** The average cost of a stream is of about this many. */
    private static final double MEMORY_STREAMS = 20_000;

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
     * would have the wave hurry just when its code is cold. So the average begins with many short ones, which are all gone
     * after the first fifth.
     */
    double cautiousRate(double giantBytesLeft) {
        double streamsLeft = streamsPerSecond * (double) millisLeft / 1e3;
        double assumedShort = Math.min(MEMORY_STREAMS, streamsLeft / 2) - 2 * streams;
        return rate(giantBytesLeft, Math.max(0, assumedShort));
    }

    private double rate(double giantBytesLeft, double assumedShort) {
        double averageCost = (cost + assumedShort * Pacer.START_COST) / (streams + assumedShort);
        return millisLeft == 0 ? 0 : streamsPerSecond * averageCost + giantBytesLeft * 1e3 / millisLeft;
    }
}
