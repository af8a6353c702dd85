package io.streamlift.node.rejoin;

import io.streamlift.node.log.Summary;
import io.streamlift.node.loop.Countdown;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shard;
import io.streamlift.node.shard.Shards;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply.MissedLeaders;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Catches a starting node up on the streams whose leader is down. Only that leader knew what the node lacks, and an idle stream elects no
 * other. So the node compares its replicas with the live members', has a leader elected wherever it is behind, and tells the registry
 * once it holds all that they held.
 */
public final class LeaderlessCatchUp {
    private final Shards shards;
    private final ShardContext home;
    private @Nullable Attempt attempt;

    public LeaderlessCatchUp(Shards shards) {
        this.shards = shards;
        this.home = shards.home();
    }

    /** Begins an attempt unless one is under way. The registry's next answer shows whether it has succeeded. */
    public void catchUpWithout(MissedLeaders missed) {
        if (attempt == null) {
            attempt = new Attempt(missed);
            tick();
        }
    }

    public void tick() {
        if (attempt != null) {
            attempt.tick();
        }
    }

    public void take(int peer, PeerMessage.Compared answer) {
        if (attempt != null) {
            attempt.comparison.take(peer, answer);
        }
    }

    private boolean isListedUp(int peer) {
        NodeInfo listed = home.membership.view().node(peer);
        return listed != null && listed.state() == NodeInfo.State.UP;
    }

    private final class Attempt implements Comparison.Listener {
        private final MissedLeaders missed;
        private final Comparison comparison;
        private boolean reported;

        /** Any shard may set it. */
        private volatile boolean failed;

        Attempt(MissedLeaders missed) {
            this.missed = missed;
            comparison = new Comparison(shards, missed.peers(), this);
        }

        void tick() {
            if (!missed.peers().all(LeaderlessCatchUp.this::isListedUp)) {
                failed = true;
            }
            comparison.tick(_ -> failed);
            if (comparison.peersLeft() > 0 || reported) {
                return;
            }
            if (failed) {
                attempt = null;
            } else {
                reported = true;
                home.host.ask(new NodeRequest.CaughtUp(home.self(), missed), _ -> attempt = null);
            }
        }

        @Override
        public void differ(Shard shard, List<Summary> theirs, Set<StreamName> unsure, Runnable done) {
            Runnable one = Countdown.of(theirs.size(), done);
            for (Summary other : theirs) {
                shard.antiEntropy().catchUpWith(other, () -> failed, one);
            }
        }

        @Override
        public void finished(int peer) {}
    }
}
