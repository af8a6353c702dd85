package io.streamlift.client.core;

import io.streamlift.protocol.cluster.NodeList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Bounds how often calls are repeated, taken together. Pauses cannot: while a node is in trouble new calls keep coming,
 * and half a minute's worth of them, each repeated four times a second, keep it there and bring down the others.
 *
 * <p>Streams with the same quorum share their fate, so they share a ration, and those that are waiting for a lone node
 * never hold up those that can fail over. A ration refills slowly with time and quickly with success: a few calls
 * probe, and when they get through the rest follow within a few round trips.
 */
final class Rations {
    private static final int MOST_TURNS = 64;
    private static final int TURNS_FOR_A_TICK = 2;
    private static final int TURNS_FOR_A_SUCCESS = 4;

    private static final class Ration {
        final Queue<StreamCall> waiting = new ArrayDeque<>();
        int turns = MOST_TURNS;
    }

    private final Map<NodeList, Ration> byQuorum = new LinkedHashMap<>();
    private final Consumer<Call> dispatch;

    Rations(Consumer<Call> dispatch) {
        this.dispatch = dispatch;
    }

    /** Dispatches the call when its turn comes, or its deadline. */
    void enqueue(StreamCall call, NodeList quorum) {
        call.rationedUnder = quorum;
        Ration ration = byQuorum.computeIfAbsent(quorum, absent -> new Ration());
        ration.waiting.add(call);
        grant(ration, 0);
    }

    void succeeded(StreamCall call) {
        if (!call.rationedUnder.isEmpty()) {
            Ration ration = byQuorum.get(call.rationedUnder);
            call.rationedUnder = NodeList.EMPTY;
            if (ration != null) {
                grant(ration, TURNS_FOR_A_SUCCESS);
            }
        }
    }

    void tick(long nowMillis) {
        for (Ration ration : List.copyOf(byQuorum.values())) {
            Dispatcher.removeAll(ration.waiting, call -> call.isDone() || nowMillis >= call.deadlineMillis)
                    .forEach(dispatch);
            grant(ration, TURNS_FOR_A_TICK);
        }
        byQuorum.values().removeIf(ration -> ration.turns == MOST_TURNS);
    }

    void dispatchAll() {
        List<Call> all = new ArrayList<>();
        for (Ration ration : byQuorum.values()) {
            all.addAll(ration.waiting);
            ration.waiting.clear();
        }
        all.forEach(dispatch);
    }

    private void grant(Ration ration, int turns) {
        ration.turns = Math.min(MOST_TURNS, ration.turns + turns);
        while (ration.turns > 0 && !ration.waiting.isEmpty()) {
            ration.turns--;
            dispatch.accept(ration.waiting.remove());
        }
    }
}
