package io.streamlift.node.log;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.TimeRange;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A zone map of the times of a replica's committed events, by which a search for a time knows where it may halve. Sorted times take
 * one range. Each replica derives its own from the events, so any part may be lost and read again.
 *
 * @param ranges in the order of their positions. Nothing is known of the gaps between them
 */
public record TimeIndex(List<TimeRange> ranges) {
    public static final TimeIndex NONE = new TimeIndex(List.of());

    /** A history of this size is indexed as it is sealed. A shorter one is quickly read when it is first searched. */
    static final long EAGER_FROM_BYTES = 16 << 20;

    static final int MAX_RANGES = 16;

    static TimeIndex read(WireReader in) {
        return new TimeIndex(in.list(TimeRange::read));
    }

    void write(WireWriter out) {
        out.list(ranges, TimeRange::write);
    }

    /** The first position from that one on which no range covers. */
    public long firstGapFrom(long position) {
        long at = position;
        for (TimeRange range : ranges) {
            at = range.from() <= at ? Math.max(at, range.endExclusive()) : at;
        }
        return at;
    }

    /** Where the gap that holds a position ends, or else the limit. */
    public long endOfGapAt(long position, long limit) {
        return ranges.stream()
                .mapToLong(TimeRange::from)
                .filter(from -> from > position)
                .reduce(limit, Math::min);
    }

    public TimeIndex between(long from, long toExclusive) {
        if (ranges.isEmpty()
                || (ranges.getFirst().from() >= from && ranges.getLast().endExclusive() <= toExclusive)) {
            return this;
        }
        return new TimeIndex(ranges.stream()
                .map(range -> range.between(from, toExclusive))
                .filter(range -> range.count() > 0)
                .toList());
    }

    /** Ranges for all those positions. Events that could not be read are taken to lie, sorted, between their neighbours' times. */
    public List<TimeRange> covering(long from, long toExclusive) {
        List<TimeRange> all = new ArrayList<>();
        long position = from;
        long before = 0;
        for (TimeRange range : between(from, toExclusive).ranges) {
            long after = range.earliestMillis();
            if (position < range.from()) {
                all.add(new TimeRange(position, range.from(), Math.min(before, after), Math.max(before, after), 0));
            }
            all.add(range);
            position = range.endExclusive();
            before = range.latestMillis();
        }
        if (position < toExclusive) {
            all.add(new TimeRange(position, toExclusive, before, Long.MAX_VALUE, 0));
        }
        return all;
    }

    /** Adds those of the events that it does not cover yet. */
    TimeIndex with(long firstPosition, EventBlock events) {
        List<TimeRange> all = new ArrayList<>(ranges);
        long end = firstPosition + events.count();
        for (long from = firstGapFrom(firstPosition), to; from < end; from = firstGapFrom(to)) {
            to = endOfGapAt(from, end);
            all.add(TimeRange.of(from, events.slice((int) (from - firstPosition), (int) (to - firstPosition))));
        }
        all.sort(Comparator.comparingLong(TimeRange::from));
        merge(all);
        // Ranges with gaps between them cannot be joined. The first stay, since gaps are filled from the start.
        return new TimeIndex(all.stream().limit(MAX_RANGES).toList());
    }

    /** Joins the neighbours that are sorted together, and then, while there are too many, those that leave the least to scan. */
    private static void merge(List<TimeRange> all) {
        while (true) {
            int best = -1;
            double least = Double.MAX_VALUE;
            for (int index = 0; index + 1 < all.size(); index++) {
                TimeRange next = all.get(index + 1);
                double cost = eventsToScan(all.get(index).followedBy(next));
                if (all.get(index).endExclusive() == next.from() && cost < least) {
                    best = index;
                    least = cost;
                }
            }
            if (best < 0 || (least > 0 && all.size() <= MAX_RANGES)) {
                return;
            }
            all.set(best, all.get(best).followedBy(all.remove(best + 1)));
        }
    }

    /** How many events halving cannot rule out, if the times are spread evenly. */
    private static double eventsToScan(TimeRange range) {
        return (double) range.count() * range.fallMillis() / Math.max(1, range.latestMillis() - range.earliestMillis());
    }
}
