package io.streamlift.node.log;

import io.streamlift.protocol.stream.EventBlock;

/**
 * What a search by time needs to know of some consecutive committed events, so that it need not read them again.
 *
 * @param earliestMillis the earliest of their times
 * @param earliestUnflaggedMillis the earliest of those that are not {@linkplain EventBlock#mayBeAhead flagged}
 */
public record TimeRange(long from, long toExclusive, long earliestMillis, long earliestUnflaggedMillis) {
    /** The one event at that offset of the block, and that position of the stream. */
    public static TimeRange of(long position, EventBlock events, int offset) {
        long time = events.timeMillis(offset);
        return new TimeRange(position, position + 1, time, events.mayBeAhead(offset) ? Long.MAX_VALUE : time);
    }

    /** Its later part, whose times are no earlier than those of the whole. */
    public TimeRange startingAt(long position) {
        return new TimeRange(position, toExclusive, earliestMillis, earliestUnflaggedMillis);
    }

    public TimeRange followedBy(TimeRange next) {
        return new TimeRange(
                from,
                next.toExclusive,
                Math.min(earliestMillis, next.earliestMillis),
                Math.min(earliestUnflaggedMillis, next.earliestUnflaggedMillis));
    }
}
