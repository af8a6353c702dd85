package io.streamlift.node.pacing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Steps that wait for budget. Those with the same demand wait in one line, so a line that has no room holds up no other. */
final class WorkQueue<S> {
    private record Entry<S>(long order, long rank, S step) {}

    private final Map<Demand, ArrayDeque<Entry<S>>> lines = new LinkedHashMap<>();
    private int size;

    void add(Demand demand, long order, S step) {
        add(demand, order, Long.MAX_VALUE, step);
    }

    /** The step goes ahead of those in its line that have a higher rank. */
    void add(Demand demand, long order, long rank, S step) {
        ArrayDeque<Entry<S>> line = lines.computeIfAbsent(demand, _ -> new ArrayDeque<>(4));
        Entry<S> entry = new Entry<>(order, rank, step);
        if (line.isEmpty() || line.getLast().rank() <= rank) {
            line.add(entry);
        } else {
            List<Entry<S>> ahead = new ArrayList<>();
            while (line.getFirst().rank() <= rank) {
                ahead.add(line.removeFirst());
            }
            line.addFirst(entry);
            ahead.reversed().forEach(line::addFirst);
        }
        size++;
    }

    /** Of the lines that have room, the one whose first step has the lowest order. */
    @Nullable
    Demand next(Predicate<Demand> hasRoom) {
        Demand best = null;
        long bestOrder = Long.MAX_VALUE;
        for (Map.Entry<Demand, ArrayDeque<Entry<S>>> line : lines.entrySet()) {
            long order = line.getValue().element().order();
            if (order < bestOrder && hasRoom.test(line.getKey())) {
                best = line.getKey();
                bestOrder = order;
            }
        }
        return best;
    }

    @Nullable
    S poll(Demand demand) {
        ArrayDeque<Entry<S>> line = lines.get(demand);
        if (line == null) {
            return null;
        }
        S step = line.remove().step();
        if (line.isEmpty()) {
            lines.remove(demand);
        }
        size--;
        return step;
    }

    /** Takes out the steps that pass the test, and returns them. */
    List<S> remove(Predicate<S> test) {
        List<S> removed = new ArrayList<>();
        for (ArrayDeque<Entry<S>> line : lines.values()) {
            for (int left = line.size(); left > 0; left--) {
                Entry<S> entry = line.remove();
                if (test.test(entry.step())) {
                    removed.add(entry.step());
                } else {
                    line.add(entry);
                }
            }
        }
        lines.values().removeIf(ArrayDeque::isEmpty);
        size -= removed.size();
        return removed;
    }

    void clear(Predicate<Demand> test) {
        lines.keySet().removeIf(test);
        size = lines.values().stream().mapToInt(ArrayDeque::size).sum();
    }

    Stream<S> steps() {
        return lines.values().stream().flatMap(ArrayDeque::stream).map(Entry::step);
    }

    boolean has(Demand demand) {
        return lines.containsKey(demand);
    }

    int size() {
        return size;
    }
}
