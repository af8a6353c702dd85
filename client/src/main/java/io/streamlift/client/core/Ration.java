package io.streamlift.client.core;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** A token bucket with a queue of calls. Each call that leaves the queue takes a turn, unless its time has run out. */
final class Ration {
    private final int mostTurns;
    private final int turnsForATick;
    private final Consumer<StreamCall> dispatch;
    private final Queue<StreamCall> waiting = new ArrayDeque<>();
    private int turns;

    Ration(int mostTurns, int turnsForATick, Consumer<StreamCall> dispatch) {
        this.mostTurns = mostTurns;
        this.turnsForATick = turnsForATick;
        this.dispatch = dispatch;
        this.turns = mostTurns;
    }

    void enqueue(StreamCall call) {
        waiting.add(call);
        grant(0);
    }

    void grant(int more) {
        turns = Math.min(mostTurns, turns + more);
        while (turns > 0 && !waiting.isEmpty()) {
            turns--;
            dispatch.accept(waiting.remove());
        }
    }

    void tick(long nowMillis) {
        Dispatcher.removeAll(waiting, call -> call.isDone() || call.isOverdue(nowMillis))
                .forEach(dispatch);
        grant(turnsForATick);
    }

    void dispatchAll() {
        Dispatcher.removeAll(waiting, call -> true).forEach(dispatch);
    }

    boolean isUnused() {
        return turns == mostTurns;
    }
}
