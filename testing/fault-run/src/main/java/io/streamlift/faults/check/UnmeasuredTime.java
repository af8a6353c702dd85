package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry.Downtime;
import io.streamlift.faults.history.Entry.Hindered;
import io.streamlift.faults.history.Entry.Placed;
import io.streamlift.faults.history.Entry.Span;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The times that some node may have been unable to measure, by which an event may expire late. In most episodes that is from
 * their start until the cluster has recovered. In those that only kill or stop a node, it is from that moment. A fault of
 * the registry alone excuses nothing, and nor does a drain, a wave or a step of a running node's clock.
 * A stream is not excused while it is known to be on other nodes than the hindered ones.
 */
final class UnmeasuredTime {
    private static final Set<String> HARMLESS = Set.of("CALM", "ADD_AND_DRAIN");
    private static final Set<String> ONLY_DOWNTIME =
            Set.of("UPGRADE", "CANCELLED_UPGRADE", "CLOCK_STEPS", "RETIRE_DEAD_NODE", "LATE_REGISTRY");

    /** Whether time is measured, from each moment on. */
    private final NavigableMap<Long, Boolean> measured = new TreeMap<>();

    private final List<Hindrance> hindrances;

    private record Hindrance(long start, long end, List<String> nodes) {}

    UnmeasuredTime(
            NavigableMap<Long, String> episodes,
            Collection<Span> spans,
            List<Downtime> downtimes,
            List<Hindered> hindered) {
        hindrances = hindered.stream()
                .map(fault -> new Hindrance(fault.end(), recoveryAfter(fault.end(), downtimes), fault.nodes()))
                .toList();
        episodes.forEach((start, name) -> measured.put(
                start, HARMLESS.contains(name) || ONLY_DOWNTIME.contains(name) || name.contains("REGISTRY")));
        for (Downtime downtime : downtimes) {
            Map.Entry<Long, String> episode = episodes.floorEntry(downtime.end());
            if (!downtime.begins() || (episode != null && ONLY_DOWNTIME.contains(episode.getValue()))) {
                measured.put(downtime.end(), !downtime.begins());
            }
        }
        spans.stream().filter(Span::calm).forEach(span -> measure(span.start(), span.end()));
    }

    private UnmeasuredTime(UnmeasuredTime original) {
        measured.putAll(original.measured);
        hindrances = original.hindrances;
    }

    /** The same for one stream, which stayed where it was between two looks that show the same epoch. */
    UnmeasuredTime of(List<Placed> looks) {
        UnmeasuredTime narrowed = new UnmeasuredTime(this);
        for (int index = 1; index < looks.size(); index++) {
            Placed earlier = looks.get(index - 1);
            Placed later = looks.get(index);
            long start = earlier.end();
            long end = later.start();
            if (earlier.epoch() == later.epoch() && areSound(earlier.nodes(), start, end)) {
                narrowed.measure(start, end);
            }
        }
        return narrowed;
    }

    private boolean areSound(List<String> nodes, long start, long end) {
        return hindrances.stream()
                .noneMatch(fault ->
                        fault.start() <= end && start <= fault.end() && !Collections.disjoint(fault.nodes(), nodes));
    }

    private void measure(long start, long end) {
        Map.Entry<Long, Boolean> around = measured.floorEntry(end);
        if (start < end && around != null) {
            measured.subMap(start, end).clear();
            measured.put(end, around.getValue());
            measured.put(start, true);
        }
    }

    private static long recoveryAfter(long time, List<Downtime> downtimes) {
        return downtimes.stream()
                .filter(downtime -> !downtime.begins() && downtime.end() >= time)
                .mapToLong(Downtime::end)
                .min()
                .orElse(Long.MAX_VALUE);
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
