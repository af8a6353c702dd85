package io.streamlift.client.core;

import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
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

        /** The turns of calls that were withdrawn. Above zero only within {@link #removeIf}. */
        int spareTurns;
    }

    private final Map<Object, Lane<C>> lanes = new LinkedHashMap<>();

    /** Has each lane once for each of its calls, in the order of their arrival. */
    private Deque<Lane<C>> turns = new ArrayDeque<>();

    private boolean newestIsNext;

    @Override
    public boolean offer(C call) {
        Lane<C> lane = lanes.computeIfAbsent(keyOf(call), absent -> new Lane<>());
        lane.calls.add(call);
        return turns.add(lane);
    }

    @Override
    public @Nullable C peek() {
        Lane<C> lane = newestIsNext ? turns.peekLast() : turns.peekFirst();
        return lane == null ? null : lane.calls.element();
    }

    @Override
    public @Nullable C poll() {
        Lane<C> lane = newestIsNext ? turns.pollLast() : turns.pollFirst();
        if (lane == null) {
            return null;
        }
        newestIsNext = !newestIsNext;
        C call = lane.calls.remove();
        if (lane.calls.isEmpty()) {
            lanes.remove(keyOf(call));
        }
        return call;
    }

    @Override
    public boolean removeIf(Predicate<? super C> test) {
        int removed = 0;
        for (Lane<C> lane : lanes.values()) {
            int before = lane.calls.size();
            lane.calls.removeIf(test);
            lane.spareTurns = before - lane.calls.size();
            removed += lane.spareTurns;
        }
        if (removed > 0) {
            lanes.values().removeIf(lane -> lane.calls.isEmpty());
            dropSpareTurns();
        }
        return removed > 0;
    }

    private void dropSpareTurns() {
        Deque<Lane<C>> kept = new ArrayDeque<>(turns.size());
        for (Lane<C> lane : turns) {
            if (lane.spareTurns > 0) {
                lane.spareTurns--;
            } else {
                kept.add(lane);
            }
        }
        turns = kept;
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
