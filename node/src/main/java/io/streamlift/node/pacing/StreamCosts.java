package io.streamlift.node.pacing;

/**
 * Estimates what the streams that a shard has yet to move will cost. Active streams hold most of the bytes, so no mean
 * would do for them. They are in memory, and are counted one by one. The others are taken to be like those of them that have begun.
 */
public final class StreamCosts {
    /** Streams that are longer than this are too few to be part of a mean. They count once their copies have begun. */
    static final long GIANT_BYTES = 16 << 20;

    /** The mean is of about this many streams. */
    private static final double MEMORY_STREAMS = 20_000;

    /** Until it has seen this share of those that are left, the rest of the share count as empty. One long stream would set the pace otherwise. */
    private static final double TRUSTED_SHARE = 1 / 16.0;

    private int knownStreams;
    private long knownBytes;
    private double sampledStreams;
    private double sampledBytes;

    /** Notes that a stream has begun to wait for its turn, and that its move will copy so much. */
    public void addKnown(long bytes) {
        knownStreams++;
        knownBytes += bytes;
    }

    public void removeKnown(long bytes) {
        knownStreams--;
        knownBytes -= bytes;
    }

    /** Notes that the move of a stream whose length was not known has begun, and sends that many copies of a history. */
    public void sample(long historyBytes, int copies) {
        if (historyBytes < GIANT_BYTES) {
            sampledBytes += (double) (historyBytes * copies);
            if (++sampledStreams > 2 * MEMORY_STREAMS) {
                sampledStreams /= 2;
                sampledBytes /= 2;
            }
        }
    }

    /** The next wave may be of quite other streams. */
    void forgetSamples() {
        sampledStreams = 0;
        sampledBytes = 0;
    }

    /** The cost of the streams whose lengths are known. */
    double ofKnown() {
        return (double) knownStreams * Pacer.START_COST + (double) knownBytes;
    }

    /** The cost of starting the others, without their bytes. */
    double ofStartingUnknown(double streamsLeft) {
        return Math.max(0, streamsLeft - knownStreams) * Pacer.START_COST;
    }

    /** The mean cost of one of the streams that are left. */
    double ofOneIn(double streamsLeft) {
        double all = Math.max(1, Math.max(streamsLeft, knownStreams));
        double unknown = all - knownStreams;
        double meanBytes =
                sampledBytes / Math.max(sampledStreams, Math.clamp(TRUSTED_SHARE * unknown, 1, MEMORY_STREAMS));
        return Pacer.START_COST + ((double) knownBytes + unknown * meanBytes) / all;
    }
}
