package io.streamlift.client.core;

import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A queue of calls that have waited out an outage or a refusal. It is served from both ends in turn: the oldest calls are
 * nearest to their deadlines, and the newest can still be answered promptly. So a call that was made just before a node
 * returned, or that stumbles just after, does not wait for all that gathered while the node was away.
 *
 * <p>The calls of one stream keep their order. A stream has one place, which is that of its oldest call, so a hot stream's newest calls
 * bury no other's. See journal/bugs/backlog-starves-itself.md.
 */
final class Backlog<C extends Call> extends AbstractQueue<C> {
    private record Turn<C>(long sinceMillis, long sequence, Queue<C> lane) {}

    private final Map<Object, Queue<C>> lanes = new LinkedHashMap<>();

    /** Ordered by when the wait began and not by arrival here, since old calls keep arriving from the other queues that they have waited in. */
    private final NavigableSet<Turn<C>> turns =
            new TreeSet<>(Comparator.<Turn<C>>comparingLong(Turn::sinceMillis).thenComparingLong(Turn::sequence));

    private long arrivals;
    private int size;
    private boolean newestIsNext;

    @Override
    public boolean offer(C call) {
        Queue<C> lane = lanes.computeIfAbsent(keyOf(call), absent -> new ArrayDeque<>(1));
        lane.add(call);
        size++;
        if (lane.size() == 1) {
            place(lane);
        }
        return true;
    }

    @Override
    public @Nullable C peek() {
        return turns.isEmpty()
                ? null
                : (newestIsNext ? turns.last() : turns.first()).lane().element();
    }

    @Override
    public @Nullable C poll() {
        Turn<C> turn = newestIsNext ? turns.pollLast() : turns.pollFirst();
        if (turn == null) {
            return null;
        }
        newestIsNext = !newestIsNext;
        size--;
        C call = turn.lane().remove();
        if (turn.lane().isEmpty()) {
            lanes.remove(keyOf(call));
        } else {
            place(turn.lane());
        }
        return call;
    }

    /** A stream whose oldest call is withdrawn keeps its place. */
    @Override
    public boolean removeIf(Predicate<? super C> test) {
        int before = size;
        for (Queue<C> lane : lanes.values()) {
            size -= lane.size();
            lane.removeIf(test);
            size += lane.size();
        }
        if (size < before) {
            lanes.values().removeIf(Queue::isEmpty);
            turns.removeIf(turn -> turn.lane().isEmpty());
        }
        return size < before;
    }

    @Override
    public Iterator<C> iterator() {
        return lanes.values().stream().flatMap(Queue::stream).iterator();
    }

    @Override
    public int size() {
        return size;
    }

    private void place(Queue<C> lane) {
        turns.add(new Turn<>(lane.element().waitingSinceMillis, arrivals++, lane));
    }

    private static Object keyOf(Call call) {
        return call instanceof StreamCall about ? about.stream : call;
    }
}
