package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry.Span;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The times that some node may have been unable to measure, by which an event may expire late: those of the episodes that
 * harm nodes, but for their calm spans. A fault of the registry alone excuses nothing, and nor does a step of a clock.
 */
final class UnmeasuredTime {
    /** Whether time is measured, from each moment on. */
    private final NavigableMap<Long, Boolean> measured = new TreeMap<>();

    UnmeasuredTime(Map<Long, String> episodes, Collection<Span> spans) {
        episodes.forEach((start, name) -> measured.put(start, name.equals("CALM") || name.contains("REGISTRY")));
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
