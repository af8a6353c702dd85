package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry.Downtime;
import io.streamlift.faults.history.Entry.Span;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The times that some node may have been unable to measure, by which an event may expire late. In most episodes that is from
 * their start until the cluster has recovered. In those that only kill or stop a node, it is from that moment. A fault of
 * the registry alone excuses nothing, and nor does a drain, a wave or a step of a running node's clock.
 */
final class UnmeasuredTime {
    private static final Set<String> HARMLESS = Set.of("CALM", "ADD_AND_DRAIN");
    private static final Set<String> ONLY_DOWNTIME =
            Set.of("UPGRADE", "CANCELLED_UPGRADE", "CLOCK_STEPS", "RETIRE_DEAD_NODE", "LATE_REGISTRY");

    /** Whether time is measured, from each moment on. */
    private final NavigableMap<Long, Boolean> measured = new TreeMap<>();

    UnmeasuredTime(NavigableMap<Long, String> episodes, Collection<Span> spans, List<Downtime> downtimes) {
        episodes.forEach((start, name) -> measured.put(
                start, HARMLESS.contains(name) || ONLY_DOWNTIME.contains(name) || name.contains("REGISTRY")));
        for (Downtime downtime : downtimes) {
            Map.Entry<Long, String> episode = episodes.floorEntry(downtime.end());
            if (!downtime.begins() || (episode != null && ONLY_DOWNTIME.contains(episode.getValue()))) {
                measured.put(downtime.end(), !downtime.begins());
            }
        }
        for (Span span : spans) {
            Map.Entry<Long, Boolean> around = measured.floorEntry(span.end());
            if (span.calm() && around != null) {
                measured.put(span.end(), around.getValue());
                measured.put(span.start(), true);
            }
        }
    }

    /** The latest moment since which that much time has surely been measured by {@code time}. */
    long before(long time, long micros) {
        long until = time;
        long left = micros;
        for (Map.Entry<Long, Boolean> period :
                measured.headMap(time, false).reversed().entrySet()) {
            long length = period.getValue() ? until - period.getKey() : 0;
            if (length >= left) {
                break;
            }
            left -= length;
            until = period.getKey();
        }
        return until - left;
    }
}
