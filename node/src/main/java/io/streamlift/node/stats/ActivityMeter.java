package io.streamlift.node.stats;

import io.streamlift.protocol.registry.Activity;
import io.streamlift.protocol.registry.Latencies;
import java.util.ArrayList;
import java.util.List;

/** Turns a node's running totals into what has happened since the last heartbeat. */
public final class ActivityMeter {
    private record Reading(long nowMillis, Latencies appends, long turnedAway, long copiedBytes) {}

    private final NodeStats stats;
    private Reading last;

    public ActivityMeter(NodeStats stats, long nowMillis) {
        this.stats = stats;
        last = read(nowMillis);
    }

    public Activity take(long nowMillis) {
        Reading before = last;
        last = read(nowMillis);
        List<Activity.Bucket> grown = new ArrayList<>();
        for (int bucket = 0; bucket < Latencies.BUCKETS; bucket++) {
            long more = last.appends.count(bucket) - before.appends.count(bucket);
            if (more > 0) {
                grown.add(new Activity.Bucket(bucket, Math.clamp(more, 0, Integer.MAX_VALUE)));
            }
        }
        return new Activity(
                Math.clamp(nowMillis - before.nowMillis, 0, Integer.MAX_VALUE),
                grown,
                Math.max(0, last.turnedAway - before.turnedAway),
                Math.max(0, last.copiedBytes - before.copiedBytes));
    }

    private Reading read(long nowMillis) {
        return new Reading(
                nowMillis,
                stats.latencies(Timing.APPEND_DURATION),
                stats.sum(Stat.REQUESTS_OVERLOADED) + stats.sum(Stat.REQUESTS_TIMED_OUT),
                stats.sum(Stat.COPIED_BYTES));
    }
}
