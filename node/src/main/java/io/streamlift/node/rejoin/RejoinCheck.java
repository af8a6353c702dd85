package io.streamlift.node.rejoin;

import io.streamlift.node.log.Summary;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shard;
import io.streamlift.node.shard.Shards;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.DiskStanding;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Set;

/**
 * After an unclean stop, proves the node's replicas in bulk: it pages through each peer's summaries of the streams
 * they share, and only those that differ are left needing a round of their own.
 */
public final class RejoinCheck {
    private final Shards shards;
    private final ShardContext home;
    private final Comparison comparison;

    public RejoinCheck(Shards shards, NodeList peers) {
        this.shards = shards;
        home = shards.home();
        comparison = new Comparison(shards, peers, new Comparison.Listener() {
            @Override
            public void differ(Shard shard, List<Summary> theirs, Set<StreamName> unsure, Runnable done) {
                shard.antiEntropy().compare(theirs, unsure, done);
            }

            @Override
            public void finished(int peer) {
                shards.tell(shard -> shard.context().membership.compared(peer));
            }
        });
    }

    public boolean isComplete() {
        return comparison.peersLeft() == 0;
    }

    boolean isPending(int peer) {
        return comparison.isPending(peer);
    }

    public void tick() {
        comparison.tick(
                peer -> home.membership.view().isRetired(peer) || home.membership.disk() == DiskStanding.RELEASED);
        home.stats.set(Stat.PEERS_TO_COMPARE, comparison.peersLeft());
    }

    public void take(int peer, PeerMessage.Compared answer) {
        shards.tell(shard -> shard.exclusions().heardFrom(peer));
        comparison.take(peer, answer);
    }
}
