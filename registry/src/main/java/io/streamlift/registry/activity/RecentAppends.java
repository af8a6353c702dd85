package io.streamlift.registry.activity;

import io.streamlift.protocol.registry.SampledAppend;
import java.util.ArrayDeque;
import java.util.List;

/** The nodes' latest samples of their appends. Only the leader is sent them, and a new leader starts with none. Any thread may use it. */
public final class RecentAppends {
    private static final long KEPT_MILLIS = 10_000;
    private static final int MAX_KEPT = 16_384;

    private record Entry(SampledAppend append, long reportedMillis) {}

    private final ArrayDeque<Entry> latestFirst = new ArrayDeque<>();

    public synchronized void add(List<SampledAppend> sample, long nowMillis) {
        sample.forEach(append -> latestFirst.addFirst(new Entry(append, nowMillis)));
        forget(nowMillis);
    }

    public synchronized List<SampledAppend> latestFirst(long nowMillis) {
        forget(nowMillis);
        return latestFirst.stream().map(Entry::append).toList();
    }

    private void forget(long nowMillis) {
        while (latestFirst.size() > MAX_KEPT
                || (!latestFirst.isEmpty() && nowMillis - latestFirst.getLast().reportedMillis() > KEPT_MILLIS)) {
            latestFirst.removeLast();
        }
    }
}
