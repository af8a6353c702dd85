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
 * @param truncatedBelow the events below it are gone because a truncation or a deletion ordered that; it never falls either. Those from
 *     there up to the first position expired under earlier limits, or were lost. Only this position is announced, and decides whether the
 *     stream exists. Below the fifth cluster version it is the first position
 */
public record Retention(long firstPosition, long maxAgeMillis, long maxCount, boolean deleted, long truncatedBelow) {
    public static final long UNLIMITED = 0;
    public static final Retention EVERYTHING = new Retention(0, UNLIMITED, UNLIMITED, false);

    private static final int DELETED = 1;

    /** Shares a byte with {@link #DELETED}, so that a retention whose two positions are the same pays nothing. */
    private static final int HAS_TWO_POSITIONS = 2;

    public Retention {
        truncatedBelow = Math.min(truncatedBelow, firstPosition);
    }

    /** Of a stream that has been truncated before that first position. */
    public Retention(long firstPosition, long maxAgeMillis, long maxCount, boolean deleted) {
        this(firstPosition, maxAgeMillis, maxCount, deleted, firstPosition);
    }

    public static Retention read(WireReader in) {
        long firstPosition = in.varlong();
        long maxAgeMillis = in.varlong();
        long maxCount = in.varlong();
        int flags = in.u8();
        long truncatedBelow = (flags & HAS_TWO_POSITIONS) == 0 ? firstPosition : in.varlong();
        return new Retention(firstPosition, maxAgeMillis, maxCount, (flags & DELETED) != 0, truncatedBelow);
    }

    public void write(WireWriter out) {
        out.varint(firstPosition);
        out.varint(maxAgeMillis);
        out.varint(maxCount);
        boolean writesBoth = hasTwoPositions() && out.readerRelease() >= ClusterVersion.FIFTH;
        out.u8((deleted ? DELETED : 0) | (writesBoth ? HAS_TWO_POSITIONS : 0));
        if (writesBoth) {
            out.varint(truncatedBelow);
        }
    }

    /** Whether it needs the fifth cluster version. */
    public boolean hasTwoPositions() {
        return truncatedBelow != firstPosition;
    }

    public boolean keepsEverything() {
        return firstPosition == 0 && maxAgeMillis == UNLIMITED && maxCount == UNLIMITED && !deleted;
    }

    public boolean hasLimitsOf(Retention other) {
        return maxAgeMillis == other.maxAgeMillis && maxCount == other.maxCount;
    }

    /** Whether the other may follow this one, which it may unless it would bring something back. */
    public boolean mayBecome(Retention other) {
        return !deleted && other.firstPosition >= firstPosition && other.truncatedBelow >= truncatedBelow;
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

    /** The same, truncated before that position. */
    public Retention from(long position) {
        return position <= truncatedBelow
                ? this
                : new Retention(Math.max(firstPosition, position), maxAgeMillis, maxCount, deleted, position);
    }

    /** The same, with nothing kept below that position, though nobody has ordered that. */
    public Retention hidingBelow(long position) {
        return position <= firstPosition
                ? this
                : new Retention(position, maxAgeMillis, maxCount, deleted, truncatedBelow);
    }

    /** The same, without whatever is gone by the other's positions. */
    public Retention notBelow(Retention other) {
        return from(other.truncatedBelow).hidingBelow(other.firstPosition);
    }

    /** The same, as a cluster below the fifth version records it. There, all that is gone counts as truncated. */
    public Retention withOnePosition() {
        return from(firstPosition);
    }

    public Retention withLimits(long newMaxAgeMillis, long newMaxCount) {
        return new Retention(firstPosition, newMaxAgeMillis, newMaxCount, deleted, truncatedBelow);
    }
}
