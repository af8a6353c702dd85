package io.streamlift.client.core;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A token bucket with a queue of calls. Each call that leaves the queue takes a turn, unless its time has run out. */
final class RetryBudget {
    private static final long LATE_MILLIS = 1_000;

    private final int mostTurns;
    private final int turnsForATick;
    private final Consumer<StreamCall> dispatch;
    private final Queue<StreamCall> waiting;

    /**
     * Calls whose time has nearly run out here. They get only the turns that are left over. In a long outage the head of the
     * queue is always such a call, so if they went first, no attempt would last long enough to succeed and refill the bucket.
     */
    private final Queue<StreamCall> late = new ArrayDeque<>();

    private int turns;

    RetryBudget(int mostTurns, int turnsForATick, Queue<StreamCall> waiting, Consumer<StreamCall> dispatch) {
        this.waiting = waiting;
        this.mostTurns = mostTurns;
        this.turnsForATick = turnsForATick;
        this.dispatch = dispatch;
        this.turns = mostTurns;
    }

    void enqueue(StreamCall call, long nowMillis) {
        call.rationedMillis = nowMillis;
        waiting.add(call);
        grant(0);
    }

    void grant(int more) {
        turns = Math.min(mostTurns, turns + more);
        while (turns > 0 && !(waiting.isEmpty() && late.isEmpty())) {
            turns--;
            dispatch.accept(waiting.isEmpty() ? late.remove() : waiting.remove());
        }
    }

    void tick(long nowMillis) {
        late.addAll(Dispatcher.removeAll(waiting, call -> isOver(call, nowMillis) || isLate(call, nowMillis)));
        Dispatcher.removeAll(late, call -> isOver(call, nowMillis)).forEach(dispatch);
        grant(turnsForATick);
    }

    void dispatchAll() {
        withdraw(call -> true).forEach(dispatch);
    }

    List<StreamCall> withdraw(Predicate<StreamCall> test) {
        List<StreamCall> calls = Dispatcher.removeAll(late, test);
        calls.addAll(Dispatcher.removeAll(waiting, test));
        return calls;
    }

    private static boolean isOver(Call call, long nowMillis) {
        return call.isDone() || call.isOverdue(nowMillis);
    }

    /** A call with a short deadline is not late from the start. */
    private static boolean isLate(Call call, long nowMillis) {
        return call.deadlineMillis - nowMillis < Math.min(LATE_MILLIS, nowMillis - call.rationedMillis);
    }

    boolean isUnused() {
        return turns == mostTurns;
    }
}
