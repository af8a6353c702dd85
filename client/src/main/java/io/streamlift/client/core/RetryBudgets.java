package io.streamlift.client.core;

import io.streamlift.protocol.cluster.NodeList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The retry budgets, which bound how often calls are repeated, taken together. Pauses cannot: while a node is in trouble
 * new calls keep coming, and half a minute's worth of them, each repeated four times a second, keep it there and bring
 * down the others.
 *
 * <p>A ration refills slowly with time and quickly with success: a few calls probe, and when they get through the rest
 * follow within a few round trips. So only calls that share their fate may share a ration.
 */
final class RetryBudgets {
    private static final int MOST_TURNS = 64;
    private static final int TURNS_FOR_A_TICK = 2;
    private static final int TURNS_FOR_A_SUCCESS = 4;

    /**
     * Calls that share their fate. What the client only remembers of a stream may be out of date, so a call joins those
     * that are waiting for a dead node only once a live one has shown that it belongs there.
     *
     * @param nodes the quorum, or the slot's home if that is not known
     * @param foundUnavailable see {@link StreamCall#foundUnavailable}
     */
    record Group(NodeList nodes, NodeList next, boolean foundUnavailable) {}

    private final Map<Group, RetryBudget> byGroup = new LinkedHashMap<>();
    private final Consumer<StreamCall> dispatch;

    RetryBudgets(Consumer<StreamCall> dispatch) {
        this.dispatch = dispatch;
    }

    /** Dispatches the call when its turn comes, or its deadline. */
    void enqueue(StreamCall call, Group group, long nowMillis) {
        call.rationedUnder = group;
        byGroup.computeIfAbsent(
                        group, absent -> new RetryBudget(MOST_TURNS, TURNS_FOR_A_TICK, new Backlog<>(), dispatch))
                .enqueue(call, nowMillis);
    }

    /** The call has got what its group was waiting for. */
    void succeeded(StreamCall call) {
        if (call.rationedUnder != null) {
            RetryBudget ration = byGroup.get(call.rationedUnder);
            call.rationedUnder = null;
            if (ration != null) {
                ration.grant(TURNS_FOR_A_SUCCESS);
            }
        }
    }

    void tick(long nowMillis) {
        List.copyOf(byGroup.values()).forEach(ration -> ration.tick(nowMillis));
        byGroup.values().removeIf(RetryBudget::isUnused);
    }

    /** Takes the matching calls out, for the caller to end. */
    List<StreamCall> withdraw(Predicate<StreamCall> test) {
        return byGroup.values().stream()
                .flatMap(ration -> ration.withdraw(test).stream())
                .toList();
    }

    void dispatchAll() {
        List.copyOf(byGroup.values()).forEach(RetryBudget::dispatchAll);
    }
}
