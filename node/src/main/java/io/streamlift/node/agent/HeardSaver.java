package io.streamlift.node.agent;

import io.streamlift.node.replica.ShardContext;
import io.streamlift.storage.Heard;
import io.streamlift.storage.NodeStorage;
import java.util.Map;

/** Saves what the node has heard of its peers, so that after a restart it can still tell one that has been put back. */
final class HeardSaver {
    /** A crash forgets at most this much. Saving before every answer would cost each append a second flush. */
    private static final long SAVE_MILLIS = 5_000;

    private final ShardContext home;
    private final NodeStorage storage;
    private long savedMillis;

    HeardSaver(ShardContext home, NodeStorage storage) {
        this.home = home;
        this.storage = storage;
        savedMillis = home.nowMillis() - SAVE_MILLIS;
    }

    void tick() {
        if (home.nowMillis() - savedMillis >= SAVE_MILLIS) {
            save();
        }
    }

    /** The node's own age clock is saved too, since the registry that has it may be lost. */
    void save() {
        Map<Integer, Heard> heard = home.rollbackDetector.heardOfAll();
        // A salvage asks for every node up to the highest id that any directory knows.
        heard.putIfAbsent(home.membership.view().nodes().getLast().id(), Heard.NOTHING);
        heard.put(home.self(), Heard.ofOwnClock(home.membership.boot(), home.clock.confirmed()));
        if (!home.journal.isStalled()) {
            storage.saveHeard(heard);
            savedMillis = home.nowMillis();
        }
    }
}
