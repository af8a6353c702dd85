package io.streamlift.registry.raft;

import java.util.concurrent.TimeUnit;

/**
 * What a start would have to replay, and so when a snapshot is due. Size alone would not bound that: the ticks that
 * count a wave are tiny, and slow.
 */
final class SnapshotPolicy {
    /** About a million record changes. */
    private static final long MOST_BYTES = 32 << 20;

    /** For a member that is busy all the time, and should not spend much of it on flushing. */
    private static final long MOST_WORK_NANOS = TimeUnit.SECONDS.toNanos(5);

    /**
     * Any other keeps its debt far smaller. After a power cut every node waits for the replay, and a JVM that has just
     * started takes several times as long over the same commands.
     */
    private static final long SMALL_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long LEAST_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final long mostEntries;
    private long entries;
    private long bytes;
    private long workNanos;
    private long clearedNanos;

    SnapshotPolicy(long mostEntries, long nowNanos) {
        this.mostEntries = mostEntries;
        this.clearedNanos = nowNanos;
    }

    void add(int entryBytes, long entryWorkNanos) {
        entries++;
        bytes += entryBytes;
        workNanos += entryWorkNanos;
    }

    boolean isDue(long nowNanos) {
        long allowedNanos = nowNanos - clearedNanos >= LEAST_GAP_NANOS ? SMALL_WORK_NANOS : MOST_WORK_NANOS;
        return entries >= mostEntries || bytes >= MOST_BYTES || workNanos >= allowedNanos;
    }

    void clear(long nowNanos) {
        entries = 0;
        bytes = 0;
        workNanos = 0;
        clearedNanos = nowNanos;
    }
}
