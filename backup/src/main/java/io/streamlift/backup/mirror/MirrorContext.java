package io.streamlift.backup.mirror;

import io.streamlift.feed.core.Driver;
import io.streamlift.protocol.feed.FeedSetting;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;

/**
 * What the parts of one mirror share, once both clusters have been checked.
 *
 * @param driver that of the source's client
 * @param firstEpoch a new stream of the standby begins this far above the epoch of its source's last recovery
 * @param factorFor gives the factor of a new stream of the standby, from that of its source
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
        IntUnaryOperator factorFor) {
    long nowMillis() {
        return driver.clockMillis().getAsLong();
    }

    long wallMillis() {
        return timeOfDay.getAsLong();
    }
}
