package io.streamlift.sim.check;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Violation;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** P1's "together or not at all": no end that a client is told lies inside an append, whichever it learns of first. */
final class WholeAppends {
    private final StreamName name;
    private final NavigableSet<Long> ends = new TreeSet<>();

    /** Only those of several events, by their first positions. */
    private final NavigableMap<Long, Append> appends = new TreeMap<>();

    WholeAppends(StreamName name) {
        this.name = name;
    }

    void placed(Append append, long first) {
        if (append.events.size() > 1) {
            appends.put(first, append);
            Long end = ends.higher(first);
            if (end != null) {
                requireOutside(end, append, first);
            }
        }
    }

    void endedAt(long end) {
        ends.add(end);
        var before = appends.lowerEntry(end);
        if (before != null) {
            requireOutside(end, before.getValue(), before.getKey());
        }
    }

    /** Forgets all that reaches past a permitted loss. */
    void lostFrom(long position) {
        ends.tailSet(position, false).clear();
        appends.entrySet()
                .removeIf(each -> each.getKey() + each.getValue().events.size() > position);
    }

    private void requireOutside(long end, Append append, long first) {
        if (end < first + append.events.size()) {
            throw new Violation("P1", "%s: it ended at %d, inside %s from %d".formatted(name, end, append, first));
        }
    }
}
