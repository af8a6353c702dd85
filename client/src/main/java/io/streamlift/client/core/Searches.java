package io.streamlift.client.core;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * A bulkhead for searches: attempts for streams that {@linkplain Router#seemsDown seem to be down}, made in case they
 * have more copies than the client knows of. When a node dies, most of these lead nowhere, and there are as many as it had
 * streams. Sent all at once they would fill the other nodes' send windows and queues, ahead of the calls that
 * can be served.
 *
 * <p>So only a bounded number leave at once, and the others follow as those are answered, or else at a fixed rate. There
 * are two queues. A search is <em>hopeless</em> if a node has lately told the call where its stream is, and otherwise
 * <em>hopeful</em>.
 */
final class Searches {
    /** Two full batches of a node's lookups. Both queues together take a quarter of the calls that a node always admits. */
    private static final int MOST_AT_ONCE = 1_024;

    /** While the registry is silent, searches that are out wait for a second. Those behind them may not need it. */
    private static final int HOPEFUL_TURNS_FOR_A_TICK = 512;

    /** Makes up for attempts that are never answered. */
    private static final int HOPELESS_TURNS_FOR_A_TICK = 32;

    private final RetryBudget hopeful;
    private final RetryBudget hopeless;

    Searches(Consumer<StreamCall> send) {
        hopeful = new RetryBudget(MOST_AT_ONCE, HOPEFUL_TURNS_FOR_A_TICK, new ArrayDeque<>(), send);
        hopeless = new RetryBudget(MOST_AT_ONCE, HOPELESS_TURNS_FOR_A_TICK, new ArrayDeque<>(), send);
    }

    /** Sends the call when its turn comes, or its deadline. */
    void enqueue(StreamCall call, long nowMillis) {
        RetryBudget ration = call.hasRecentRoute() && call.route.next().isEmpty() ? hopeless : hopeful;
        call.searchingUnder = ration;
        ration.enqueue(call, nowMillis);
    }

    /** The call's attempt is over. If that was a search, another may begin. */
    void ended(StreamCall call) {
        RetryBudget ration = call.searchingUnder;
        if (ration != null) {
            call.searchingUnder = null;
            ration.grant(1);
        }
    }

    void tick(long nowMillis) {
        hopeful.tick(nowMillis);
        hopeless.tick(nowMillis);
    }

    void dispatchAll() {
        hopeful.dispatchAll();
        hopeless.dispatchAll();
    }
}
