package io.streamlift.node.leader;

import io.streamlift.node.pacing.RateLimits;
import io.streamlift.protocol.cluster.NodeList;

/** Returns a stream to its preferred leader, where clients look first, once that is fit and has the recent ids. */
final class PreferredLeaderTransfer {
    private final LeaderContext shard;
    private final Handovers handovers;
    private final Leader leader;
    private boolean awaitingPacer;

    PreferredLeaderTransfer(LeaderContext shard, Handovers handovers, Leader leader) {
        this.handovers = handovers;
        this.shard = shard;
        this.leader = leader;
    }

    /** Says whether it is too soon, and so must be called again. */
    boolean tick() {
        if (!leader.mayHandBack()) {
            return false;
        }
        if (!isPreferredReady()) {
            return true;
        }
        if (!awaitingPacer) {
            // A node that returns is owed a third of its peers' streams, and is at its slowest.
            awaitingPacer = true;
            shard.pacer.admitStart(
                    NodeList.of(preferred()),
                    false,
                    RateLimits.EXEMPT,
                    0,
                    () -> handovers.tailPace.admit(leader.tailCount(), this::handOver));
        }
        return false;
    }

    private void handOver() {
        awaitingPacer = false;
        if (leader.isOver() || !leader.mayHandBack()) {
            return;
        }
        if (isPreferredReady()) {
            leader.handOver(preferred());
        } else {
            leader.attend();
        }
    }

    private boolean isPreferredReady() {
        return Successors.isPreferredReady(shard, leader.record())
                && handovers.heirs.isReady(leader, preferred(), Heirs.Need.OPTIONAL);
    }

    private int preferred() {
        return leader.record().quorum().get(0);
    }
}
