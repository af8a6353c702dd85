package io.streamlift.node.agent;

import io.streamlift.node.pacing.WaveOutlook;
import io.streamlift.node.pacing.WaveOutlook.Goal;
import io.streamlift.protocol.registry.Job;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Says how fast this node's share of the waves must go at least. The harm of a wave falls with its pace, so one that appends notice
 * is spread evenly over four minutes, or longer if it is large. See journal/even-waves.md.
 */
final class WaveSchedule {
    /** With the last moves' own time, that ends a wave within five minutes. */
    private static final long USUAL_MILLIS = 225_000;
    /** What is left by then is always given this long, so the pace does not jump at the end. */
    private static final long LEAST_MILLIS = 15_000;
    /** A node's 270,000 streams then take 13 minutes. */
    private static final double MOST_STREAMS_PER_SECOND = 350;

    private final Map<Long, Long> firstListedMillis = new HashMap<>();

    WaveOutlook outlook(List<Job> waves, int shards, long nowMillis) {
        firstListedMillis.keySet().retainAll(waves.stream().map(Job::id).toList());
        double streams = 0;
        double usualRate = 0;
        double dueRate = 0;
        long usualMillis = 0;
        long dueMillis = 0;
        long latestMillis = Long.MAX_VALUE;
        for (Job wave : waves) {
            long ageMillis = nowMillis - firstListedMillis.computeIfAbsent(wave.id(), _ -> nowMillis);
            long millis = Math.max(LEAST_MILLIS, USUAL_MILLIS - ageMillis);
            latestMillis = Math.min(latestMillis, ageMillis);
            streams += (double) wave.streamsLeft();
            usualRate += (double) wave.streamsLeft() * 1e3 / (double) millis;
            usualMillis = nearest(usualMillis, millis);
            if (wave.millisLeft() > 0) {
                dueRate += (double) wave.streamsLeft() * 1e3 / (double) wave.millisLeft();
                dueMillis = nearest(dueMillis, wave.millisLeft());
            }
        }
        return new WaveOutlook(
                streams / shards,
                latestMillis,
                new Goal(Math.min(MOST_STREAMS_PER_SECOND, usualRate) / shards, usualMillis),
                new Goal(dueRate / shards, dueMillis));
    }

    private static long nearest(long soFar, long millis) {
        return soFar == 0 ? millis : Math.min(soFar, millis);
    }
}
