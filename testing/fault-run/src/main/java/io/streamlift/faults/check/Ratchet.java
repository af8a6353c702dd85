package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** A position that only rises, with the answer that first showed each step. Answers may be added in any order. */
final class Ratchet {
    private final NavigableMap<Long, Mark> steps = new TreeMap<>();

    record Mark(long value, Entry witness) {}

    void raise(long value, Entry witness) {
        long time = witness.end();
        if (before(time + 1).filter(mark -> mark.value() >= value).isPresent()) {
            return;
        }
        steps.put(time, new Mark(value, witness));
        Iterator<Mark> later = steps.tailMap(time, false).values().iterator();
        while (later.hasNext() && later.next().value() <= value) {
            later.remove();
        }
    }

    Optional<Mark> before(long time) {
        return Optional.ofNullable(steps.lowerEntry(time)).map(Map.Entry::getValue);
    }

    /** When it was first known to be above the position. */
    OptionalLong passed(long position, long notBefore) {
        if (before(notBefore).filter(mark -> mark.value() > position).isPresent()) {
            return OptionalLong.of(notBefore);
        }
        return steps.tailMap(notBefore, true).entrySet().stream()
                .filter(step -> step.getValue().value() > position)
                .mapToLong(Map.Entry::getKey)
                .findFirst();
    }
}
