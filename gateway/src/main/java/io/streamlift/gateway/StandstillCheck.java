package io.streamlift.gateway;

import io.streamlift.protocol.Limits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Adds what this machine can see by itself. When it wakes, its time of day leaps ahead of its monotonic clock. Any thread may ask. */
public final class StandstillCheck implements Standstills {
    /** Ids are remembered for this much longer than any append may take. */
    private static final long MIN_LEAP_MILLIS = 30_000;

    /** A smaller change is not noted, so that appends share no lock. */
    private static final long JITTER_MILLIS = 1_000;

    private final Standstills peers;
    private final LongSupplier nanoTime;
    private final LongSupplier wallMillis;
    private volatile long offsetMillis;
    private volatile @Nullable Long leapNanos;

    public StandstillCheck(Standstills peers, LongSupplier nanoTime, LongSupplier wallMillis) {
        this.peers = peers;
        this.nanoTime = nanoTime;
        this.wallMillis = wallMillis;
        offsetMillis = offsetNow();
    }

    @Override
    public CompletableFuture<Boolean> since(long nanos) {
        return peers.since(nanos);
    }

    @Override
    public boolean isSuspectedSince(long nanos) {
        if (Math.abs(offsetNow() - offsetMillis) > JITTER_MILLIS) {
            noteOffset();
        }
        Long leap = leapNanos;
        // What lay in a socket may be read only after the leap has been seen.
        return leap != null && nanos - leap <= TimeUnit.MILLISECONDS.toNanos(Limits.MAX_UNREAD_MILLIS);
    }

    private synchronized void noteOffset() {
        long offset = offsetNow();
        if (offset - offsetMillis > MIN_LEAP_MILLIS) {
            leapNanos = nanoTime.getAsLong();
        }
        offsetMillis = offset;
    }

    private long offsetNow() {
        return wallMillis.getAsLong() - TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong());
    }
}
