package io.streamlift.client;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.stream.TimeRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** How far the last searches for a time had come when they failed, so that a retry goes on from there. Any thread may use it. */
final class UnfinishedSearches {
    private static final int MAX_SEARCHES = 1_024;

    /** Only a recovery gives a position another event. */
    record Search(StreamName stream, int recoveryEpoch, long timeMillis, boolean backward) {}

    private record RuledOut(long from, long endExclusive) {}

    private final Map<Search, RuledOut> oldestFirst = new LinkedHashMap<>();

    synchronized void ruleOut(Search search, long from, long endExclusive) {
        if (from < endExclusive) {
            oldestFirst.remove(search);
            oldestFirst.put(search, new RuledOut(from, endExclusive));
        }
        if (oldestFirst.size() > MAX_SEARCHES) {
            oldestFirst.remove(oldestFirst.keySet().iterator().next());
        }
    }

    /** The parts of the ranges that no earlier attempt has ruled out, in order. */
    synchronized Stream<TimeRange> leftOf(Search search, List<TimeRange> ranges) {
        RuledOut done = oldestFirst.getOrDefault(search, new RuledOut(0, 0));
        return ranges.stream()
                .flatMap(range ->
                        Stream.of(range.between(0, done.from), range.between(done.endExclusive, Long.MAX_VALUE)))
                .filter(range -> range.count() > 0);
    }
}
