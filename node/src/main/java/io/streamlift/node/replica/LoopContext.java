package io.streamlift.node.replica;

import io.streamlift.node.host.Host;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.outbox.Membership;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.stream.EventBlock;

/**
 * What all code on a shard's loop may use. A package extends it with the few other parts of the {@link ShardContext} that
 * it needs, and its classes see only those. The parts are final fields, so that reaching one costs no call.
 */
public abstract class LoopContext {
    public final Host host;
    public final Turn turn;
    public final Stats stats;
    public final Membership membership;

    /** Not for subclasses in other packages. */
    final ShardContext whole;

    protected LoopContext(ShardContext whole) {
        this.whole = whole;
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

    /** See {@link ShardContext#birthOf(Replica, long, long)}. */
    public final long birthOf(Replica replica, long position, long stampMillis) {
        return whole.birthOf(replica, position, stampMillis);
    }

    public final long birthOf(Replica replica, long position, EventBlock events, int offset) {
        return whole.birthOf(replica, position, events, offset);
    }
}
