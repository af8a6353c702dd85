package io.streamlift.protocol.stream;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * Bounds on the times of some consecutive events. They hold for any part of those events too.
 *
 * @param fallMillis no event's time is further than this below that of one before it in the range. It is 0 if the times are sorted
 */
public record TimeRange(long from, long endExclusive, long earliestMillis, long latestMillis, long fallMillis) {
    /** The range of at least one event. */
    public static TimeRange of(long firstPosition, EventBlock events) {
        long earliest = Long.MAX_VALUE;
        long latest = 0;
        long fall = 0;
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset)) {
            long time = events.timeMillis(offset);
            earliest = Math.min(earliest, time);
            latest = Math.max(latest, time);
            fall = Math.max(fall, latest - time);
        }
        return new TimeRange(firstPosition, firstPosition + events.count(), earliest, latest, fall);
    }

    public static TimeRange read(WireReader in) {
        return new TimeRange(in.varlong(), in.varlong(), in.varlong(), in.varlong(), in.varlong());
    }

    public void write(WireWriter out) {
        out.varint(from);
        out.varint(endExclusive);
        out.varint(earliestMillis);
        out.varint(latestMillis);
        out.varint(fallMillis);
    }

    /** This range and the one that begins where it ends, as one. */
    public TimeRange followedBy(TimeRange next) {
        return new TimeRange(
                from,
                next.endExclusive,
                Math.min(earliestMillis, next.earliestMillis),
                Math.max(latestMillis, next.latestMillis),
                Math.max(Math.max(fallMillis, next.fallMillis), latestMillis - next.earliestMillis));
    }

    /** The part between two positions. Its {@link #count} is not positive if there is none. */
    public TimeRange between(long low, long highExclusive) {
        return new TimeRange(
                Math.max(from, low), Math.min(endExclusive, highExclusive), earliestMillis, latestMillis, fallMillis);
    }

    public long count() {
        return endExclusive - from;
    }
}
