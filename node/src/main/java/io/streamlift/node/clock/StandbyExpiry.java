package io.streamlift.node.clock;

import io.streamlift.protocol.mirror.SourceOutages;
import java.util.concurrent.TimeUnit;

/**
 * The reading of this node's {@link AgeClock} by which a standby's streams are judged. A mirror raises it to a reading from before it last
 * compared all their limits with the source's. It is not stored, since what has expired stays so. Any loop may call it.
 */
public final class StandbyExpiry {
    /** With no word from a mirror, the clock counts as this far back. Only stand-ins, which are from 1970, have expired by then. */
    private static final long UNTOLD_MILLIS = TimeUnit.DAYS.toMillis(10 * 365);

    private record Permit(long readingMillis, SourceOutages outages) {}

    private volatile Permit latest = new Permit(Long.MIN_VALUE, SourceOutages.NONE);

    public synchronized void allow(long readingMillis, SourceOutages outages) {
        if (readingMillis > latest.readingMillis) {
            latest = new Permit(readingMillis, outages);
        }
    }

    /** The reading to judge a stream with that age limit by, when the clock has that one. */
    public long allowedAt(long readingMillis, long maxAgeMillis) {
        Permit permit = latest;
        long allowedMillis = permit.readingMillis - permit.outages.uncountedIn(maxAgeMillis);
        return Math.clamp(allowedMillis, readingMillis - UNTOLD_MILLIS, readingMillis);
    }
}
