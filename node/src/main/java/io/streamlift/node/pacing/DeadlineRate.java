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
        return millisLeft == 0 ? 0 : streamsPerSecond * cost / streams + giantBytesLeft * 1e3 / millisLeft;
    }
}
