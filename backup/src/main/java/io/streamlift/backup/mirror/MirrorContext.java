package io.streamlift.backup.mirror;

import io.streamlift.feed.core.Driver;
import io.streamlift.protocol.feed.FeedSetting;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * What the parts of one mirror share, once both clusters have been checked.
 *
 * @param driver that of the source's client
 * @param firstEpoch a new stream of the standby begins this far above the epoch of its source's last recovery
 * @param factor as in {@link Mirror.Options}
 */
record MirrorContext(
        Cluster source,
        Cluster standby,
        Driver driver,
        LongSupplier timeOfDay,
        UUID sourceId,
        String prefix,
        FeedSetting feed,
        int vouches,
        int firstEpoch,
        int factor,
        VersionWatch sourceVersion,
        StandbyWatch watch) {
    /** The factor of a new stream of the standby, given that of its source. */
    int factorFor(int theirs) {
        return watch.factorFor(factor != 0 ? factor : theirs);
    }

    UUID newId() {
        return new UUID(driver.random().nextLong(), driver.random().nextLong());
    }

    long nowMillis() {
        return driver.clockMillis().getAsLong();
    }

    long wallMillis() {
        return timeOfDay.getAsLong();
    }
}
