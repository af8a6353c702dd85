package io.streamlift.node.pacing;

/**
 * Estimates what the streams that a shard has yet to move will cost, from those that it has begun. Active streams go first, and are
 * much longer than idle ones, so each kind has its own mean.
 */
public final class StreamCosts {
    /** Streams that are longer than this are too few to be part of a mean. They count once their copies have begun. */
    private static final long GIANT_BYTES = 16 << 20;

    private static final class Mean {
        /** It is of about this many streams. */
        private static final double MEMORY_STREAMS = 20_000;

        /** Until it has seen this share of those that are left, the others count as empty. One long stream would set the pace otherwise. */
        private static final double TRUSTED_SHARE = 1 / 16.0;

        private double streams;
        private double bytes;

        void add(long copyBytes) {
            bytes += (double) copyBytes;
            if (++streams > 2 * MEMORY_STREAMS) {
                streams /= 2;
                bytes /= 2;
            }
        }

        double bytesOf(double streamsLeft) {
            return streamsLeft * bytes / Math.max(streams, Math.clamp(TRUSTED_SHARE * streamsLeft, 1, MEMORY_STREAMS));
        }
    }

    private Mean active = new Mean();
    private Mean idle = new Mean();
    private int activeWaiting;

    /** Counts the active streams that wait for their turns. */
    public void countActive(int change) {
        activeWaiting += change;
    }

    /** Notes that a move has begun which sends that many copies of a history. */
    public void began(boolean isActive, long historyBytes, int copies) {
        if (historyBytes < GIANT_BYTES) {
            (isActive ? active : idle).add(historyBytes * copies);
        }
    }

    /** The next wave may be of quite other streams. */
    void forget() {
        active = new Mean();
        idle = new Mean();
    }

    /** The mean cost of one of the streams that are left. */
    double ofOneIn(double streamsLeft) {
        double all = Math.max(1, Math.max(streamsLeft, activeWaiting));
        return Pacer.START_COST + (active.bytesOf(activeWaiting) + idle.bytesOf(all - activeWaiting)) / all;
    }
}
