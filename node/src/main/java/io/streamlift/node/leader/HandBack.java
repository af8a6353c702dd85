package io.streamlift.node.leader;

import io.streamlift.node.replica.ShardContext;

/** Returns a stream to its preferred leader, where clients look first. */
final class HandBack {
    /** A preferred leader gets its streams back once it has been alive for this long. */
    private static final long STEADY_MILLIS = 2_000;

    private final ShardContext shard;
    private final Leader leader;
    private boolean awaitingPacer;

    HandBack(ShardContext shard, Leader leader) {
        this.shard = shard;
        this.leader = leader;
    }

    /** Says whether it is too soon, and so must be called again. */
    boolean tick() {
        if (!leader.mayHandBack()) {
            return false;
        }
        if (!shard.peers.isSteady(preferred(), STEADY_MILLIS)) {
            return true;
        }
        if (!awaitingPacer) {
            // A node that returns is owed a third of its peers' streams, and is at its slowest.
            awaitingPacer = true;
            shard.pacer.admitStart(this::handOver, false);
        }
        return false;
    }

    private void handOver() {
        awaitingPacer = false;
        if (!leader.isOver() && leader.mayHandBack()) {
            leader.handOver(preferred());
        }
    }

    private int preferred() {
        return leader.record().quorum().get(0);
    }
}
