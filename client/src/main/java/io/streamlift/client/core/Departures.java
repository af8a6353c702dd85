package io.streamlift.client.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * The tails that are to leave a silent node. Each stays open there until another node is about to take it, so a node that was only
 * paused keeps all that had yet to go, and serves them at once. See journal/reopening-tails.md.
 */
final class Departures {
    /** So many may wait in other nodes' queues. That is enough to keep those from running dry between two turns. */
    private static final int MOST_UNSENT = 256;

    /** A tail counts against that for no longer, so that one node which takes none does not hold up those for the others. */
    private static final long UNSENT_MILLIS = 500;

    private record Gone(Tail tail, int attempts, long sinceMillis) {}

    private final Queue<Tail> waiting = new ArrayDeque<>(0);
    private final List<Gone> unsent = new ArrayList<>(0);

    /** Replaces those that were waiting. */
    void begin(List<Tail> tails) {
        waiting.clear();
        tails.stream().sorted(Tail.BUSIEST_FIRST).forEach(waiting::add);
    }

    void stop() {
        waiting.clear();
        unsent.clear();
    }

    boolean isOver() {
        return waiting.isEmpty();
    }

    /** Those whose turn has come, of the tails that are still here. */
    List<Tail> takeDue(Predicate<Tail> isHere, long nowMillis) {
        unsent.removeIf(gone -> gone.tail.attempts() != gone.attempts
                || gone.tail.isDone()
                || nowMillis - gone.sinceMillis >= UNSENT_MILLIS);
        List<Tail> due = new ArrayList<>(0);
        while (unsent.size() < MOST_UNSENT && !waiting.isEmpty()) {
            Tail tail = waiting.remove();
            if (isHere.test(tail)) {
                unsent.add(new Gone(tail, tail.attempts(), nowMillis));
                due.add(tail);
            }
        }
        return due;
    }
}
