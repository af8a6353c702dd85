package io.streamlift.backup.mirror;

import io.streamlift.protocol.cluster.ClusterVersion;
import java.util.function.LongSupplier;

/** A cluster's version, which may rise while the mirror runs. */
final class VersionWatch {
    private static final long PERIOD_MILLIS = 1_000;

    private final Cluster cluster;
    private final LongSupplier clockMillis;
    private int version;
    private long dueMillis = Long.MIN_VALUE;

    VersionWatch(Cluster cluster, LongSupplier clockMillis, int version) {
        this.cluster = cluster;
        this.clockMillis = clockMillis;
        this.version = version;
    }

    void tick() {
        if (!isFifth() && clockMillis.getAsLong() >= dueMillis) {
            dueMillis = clockMillis.getAsLong() + PERIOD_MILLIS;
            var _ = cluster.version().thenAccept(latest -> version = Math.max(version, latest));
        }
    }

    boolean isFifth() {
        return version >= ClusterVersion.FIFTH;
    }
}
