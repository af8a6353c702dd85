package io.streamlift.protocol.cluster;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * Which of a stream's events are kept. It is part of the stream's record, so whoever knows the epoch knows this, and no
 * copy of the log can say otherwise.
 *
 * @param firstPosition the events below it are gone; it never falls
 * @param maxAgeMillis events that were stored longer ago are gone too, or {@link #UNLIMITED}
 * @param maxCount all but this many of the last events are gone too, or {@link #UNLIMITED}
 * @param deleted whether the stream is gone for good, with its name; such a retention never changes again
 */
public record Retention(long firstPosition, long maxAgeMillis, long maxCount, boolean deleted) {
    public static final long UNLIMITED = 0;
    public static final Retention EVERYTHING = new Retention(0, UNLIMITED, UNLIMITED, false);

    public static Retention read(WireReader in) {
        return new Retention(in.varlong(), in.varlong(), in.varlong(), in.bool());
    }

    public void write(WireWriter out) {
        out.varint(firstPosition);
        out.varint(maxAgeMillis);
        out.varint(maxCount);
        out.bool(deleted);
    }

    public boolean keepsEverything() {
        return firstPosition == 0 && maxAgeMillis == UNLIMITED && maxCount == UNLIMITED && !deleted;
    }

    public boolean hasLimitsOf(Retention other) {
        return maxAgeMillis == other.maxAgeMillis && maxCount == other.maxCount;
    }

    /** Whether the other may follow this one, which it may unless it would bring something back. */
    public boolean mayBecome(Retention other) {
        return !deleted && other.firstPosition >= firstPosition;
    }

    /** The first position that is kept of a stream with that committed end, by every rule but age. */
    public long firstKept(long end) {
        long byCount = maxCount == UNLIMITED ? 0 : end - maxCount;
        return Math.max(firstPosition, deleted ? end : byCount);
    }

    public boolean hasExpired(long eventTimeMillis, long nowMillis) {
        return maxAgeMillis != UNLIMITED && nowMillis - eventTimeMillis > maxAgeMillis;
    }

    /** Whether an event can expire while its append may still be retried. */
    public boolean expiresWithinRetries() {
        return maxAgeMillis != UNLIMITED && maxAgeMillis < Limits.ID_MEMORY_MILLIS;
    }

    /** The same, with nothing kept below that position. */
    public Retention from(long position) {
        return position <= firstPosition ? this : new Retention(position, maxAgeMillis, maxCount, deleted);
    }
}
