package io.streamlift.client.core;

import java.util.function.Consumer;

/**
 * A bulkhead for searches: attempts for streams that {@linkplain Router#seemsDown seem to be down}, made in case they
 * have more copies than the client knows of. When a node dies, most of these lead nowhere, and there are as many as it had
 * streams. Sent all at once they would fill the other nodes' send windows and queues, ahead of the calls that can be served.
 *
 * <p>So only a bounded number are out at a time, and the next leaves as one is answered. Calls that know little about
 * their stream have a queue of their own, so that they never wait behind those that very likely lead nowhere.
 */
final class Searches {
    /** Two full batches of a node's lookups. Both queues together take half of the calls that a node always admits. */
    private static final int MOST_OUT = 1_024;

    /** Makes up for attempts that are never answered. */
    private static final int TURNS_FOR_A_TICK = 32;

    private final Ration hopeful;
    private final Ration hopeless;

    Searches(Consumer<StreamCall> send) {
        hopeful = new Ration(MOST_OUT, TURNS_FOR_A_TICK, send);
        hopeless = new Ration(MOST_OUT, TURNS_FOR_A_TICK, send);
    }

    /** Sends the call when its turn comes, or its deadline. */
    void enqueue(StreamCall call) {
        Ration ration = call.hasRecentRoute() && call.route.next().isEmpty() ? hopeless : hopeful;
        call.searchingUnder = ration;
        ration.enqueue(call);
    }

    /** The call's attempt is over. If that was a search, another may begin. */
    void ended(StreamCall call) {
        Ration ration = call.searchingUnder;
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
