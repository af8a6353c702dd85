package io.streamlift.client.core;

import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A fair queue of calls that have had to wait. Those of one {@linkplain Call#backlog outage} keep their order, and the
 * outages take turns. A node that has just returned often stumbles, and the calls that meet that would otherwise wait for
 * all that had gathered while it was away.
 */
final class Backlogs<C extends Call> extends AbstractQueue<C> {
    /** None is empty, and the one whose turn it is comes first. */
    private final Map<Long, Queue<C>> byOutage = new LinkedHashMap<>();

    private int size;

    @Override
    public boolean offer(C call) {
        size++;
        return byOutage.computeIfAbsent(call.backlog, absent -> new ArrayDeque<>())
                .add(call);
    }

    @Override
    public @Nullable C peek() {
        return size == 0 ? null : byOutage.values().iterator().next().peek();
    }

    @Override
    public @Nullable C poll() {
        if (size == 0) {
            return null;
        }
        Map.Entry<Long, Queue<C>> first = byOutage.entrySet().iterator().next();
        Long outage = first.getKey();
        Queue<C> calls = first.getValue();
        C call = calls.remove();
        size--;
        byOutage.remove(outage);
        if (!calls.isEmpty()) {
            byOutage.put(outage, calls);
        }
        return call;
    }

    @Override
    public boolean removeIf(Predicate<? super C> test) {
        int before = size;
        byOutage.values().forEach(calls -> calls.removeIf(test));
        byOutage.values().removeIf(Queue::isEmpty);
        size = byOutage.values().stream().mapToInt(Queue::size).sum();
        return size < before;
    }

    @Override
    public Iterator<C> iterator() {
        return byOutage.values().stream().flatMap(Queue::stream).iterator();
    }

    @Override
    public int size() {
        return size;
    }
}
