package io.streamlift.node.clock;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The reading of this node's {@link AgeClock} by which a standby's streams are judged. A mirror raises it to a reading from before it last
 * compared all their limits with the source's. It is not stored, since what has expired stays so. Any loop may call it.
 */
public final class StandbyExpiry {
    /** With no word from a mirror, the clock counts as this far back. Only stand-ins, which are from 1970, have expired by then. */
    private static final long UNTOLD_MILLIS = TimeUnit.DAYS.toMillis(10 * 365);

    private final AtomicLong allowedMillis = new AtomicLong(Long.MIN_VALUE);

    public void allow(long readingMillis) {
        allowedMillis.accumulateAndGet(readingMillis, Math::max);
    }

    /** The reading to judge by, when the clock has that one. */
    public long allowedAt(long readingMillis) {
        return Math.clamp(allowedMillis.get(), readingMillis - UNTOLD_MILLIS, readingMillis);
    }
}
