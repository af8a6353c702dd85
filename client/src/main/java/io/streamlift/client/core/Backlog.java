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
 * <p>The calls of one stream keep their order. Each call earns its stream a turn, and a turn goes to the stream's oldest
 * call. See journal/bugs/backlog-starves-itself.md.
 */
final class Backlog<C extends Call> extends AbstractQueue<C> {
    /** The waiting calls of one stream. */
    private static final class Lane<C> {
        final Queue<C> calls = new ArrayDeque<>(1);

        /** How many of its turns {@link #removeIf} has yet to drop, because their calls were withdrawn. */
        int spareTurns;
    }

    private record Turn<C>(long sinceMillis, long sequence, Lane<C> lane) {}

    private final Map<Object, Lane<C>> lanes = new LinkedHashMap<>();

    /** Ordered by when the wait began and not by arrival here, since old calls keep arriving from the other queues that they have waited in. */
    private final NavigableSet<Turn<C>> turns =
            new TreeSet<>(Comparator.<Turn<C>>comparingLong(Turn::sinceMillis).thenComparingLong(Turn::sequence));

    private long arrivals;
    private boolean newestIsNext;

    @Override
    public boolean offer(C call) {
        Lane<C> lane = lanes.computeIfAbsent(keyOf(call), absent -> new Lane<>());
        lane.calls.add(call);
        return turns.add(new Turn<>(call.waitingSinceMillis, arrivals++, lane));
    }

    @Override
    public @Nullable C peek() {
        return turns.isEmpty()
                ? null
                : (newestIsNext ? turns.last() : turns.first()).lane().calls.element();
    }

    @Override
    public @Nullable C poll() {
        Turn<C> turn = newestIsNext ? turns.pollLast() : turns.pollFirst();
        if (turn == null) {
            return null;
        }
        newestIsNext = !newestIsNext;
        C call = turn.lane().calls.remove();
        if (turn.lane().calls.isEmpty()) {
            lanes.remove(keyOf(call));
        }
        return call;
    }

    @Override
    public boolean removeIf(Predicate<? super C> test) {
        boolean removed = false;
        for (Lane<C> lane : lanes.values()) {
            int before = lane.calls.size();
            removed |= lane.calls.removeIf(test);
            lane.spareTurns = before - lane.calls.size();
        }
        if (removed) {
            lanes.values().removeIf(lane -> lane.calls.isEmpty());
            turns.removeIf(turn -> turn.lane().spareTurns-- > 0);
        }
        return removed;
    }

    @Override
    public Iterator<C> iterator() {
        return lanes.values().stream().flatMap(lane -> lane.calls.stream()).iterator();
    }

    @Override
    public int size() {
        return turns.size();
    }

    private static Object keyOf(Call call) {
        return call instanceof StreamCall about ? about.stream : call;
    }
}
