package io.streamlift.node.replica;

import io.streamlift.node.host.Host;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.outbox.Membership;
import io.streamlift.node.stats.Stats;

/**
 * What all code on a shard's loop may use. A package extends it with the few other parts of the {@link ShardContext} that
 * it needs, and its classes see only those. The parts are final fields, so that reaching one costs no call.
 */
public abstract class LoopContext {
    public final Host host;
    public final Turn turn;
    public final Stats stats;
    public final Membership membership;

    protected LoopContext(ShardContext whole) {
        host = whole.host;
        turn = whole.turn;
        stats = whole.stats;
        membership = whole.membership;
    }

    public final int self() {
        return membership.self();
    }

    public final long nowMillis() {
        return turn.nowMillis();
    }
}
