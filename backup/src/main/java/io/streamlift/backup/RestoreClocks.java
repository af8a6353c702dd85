package io.streamlift.backup;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.GoneIds;
import java.util.function.LongSupplier;

/** The times of day of the machine that restores and of the cluster that it restores into. Either may be wrong, and so may the backup's. */
final class RestoreClocks {
    private final LongSupplier ownClock;
    private final long clusterAheadMillis;

    /** {@code registryMillis} is what the cluster has just said. */
    RestoreClocks(LongSupplier ownClock, long registryMillis) {
        this.ownClock = ownClock;
        long aheadMillis = registryMillis - ownClock.getAsLong();
        // The registry's time is that of its last command, so a small difference shows no wrong clock.
        clusterAheadMillis = Math.abs(aheadMillis) <= Limits.MAX_CLOCK_SKEW_MILLIS ? 0 : aheadMillis;
    }

    long clusterMillis() {
        return ownClock.getAsLong() + clusterAheadMillis;
    }

    long laterMillis() {
        return ownClock.getAsLong() + Math.max(0, clusterAheadMillis);
    }

    /**
     * The ids with their time as the cluster's nodes will read it, or none if no retry can come any more. They count as young as the slower
     * clock has them, and as new if they are from its future.
     */
    GoneIds forCluster(GoneIds saved) {
        long ownMillis = ownClock.getAsLong();
        long clusterMillis = ownMillis + clusterAheadMillis;
        long ageMillis = Math.max(0, Math.min(ownMillis, clusterMillis) - saved.seenMillis());
        return ageMillis < Limits.ID_MEMORY_MILLIS ? saved.seenAt(clusterMillis - ageMillis) : GoneIds.NONE;
    }
}
