package io.streamlift.node.stats;

/** When a shard's latest batches were submitted and flushed. An append finds its own flush here, and so need not be told of it. */
final class RecentFlushes {
    private static final int KEPT = 1 << 10;

    private final long[] submittedNanos = new long[KEPT];
    private final long[] flushedNanos = new long[KEPT];
    private long count;

    void add(long submitted, long flushed) {
        int slot = (int) (count++ % KEPT);
        submittedNanos[slot] = submitted;
        flushedNanos[slot] = flushed;
    }

    /** When the first batch that was submitted since that time was flushed; {@code nowNanos} if it has not been yet. */
    long firstSince(long writtenNanos, long nowNanos) {
        long found = nowNanos;
        for (long batch = count - 1; batch >= Math.max(0, count - KEPT); batch--) {
            int slot = (int) (batch % KEPT);
            if (submittedNanos[slot] - writtenNanos < 0) {
                break;
            }
            found = flushedNanos[slot];
        }
        return found;
    }
}
