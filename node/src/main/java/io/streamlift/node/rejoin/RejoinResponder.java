package io.streamlift.node.rejoin;

import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.Summary;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shards;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.SealedState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The other side of a {@link Comparison}: tells a restarted peer what this node has of the streams they share. */
public final class RejoinResponder {
    /** Each page costs a round trip through busy loops, and holds this one for a millisecond or two. */
    private static final int STATES_PER_PAGE = 4096;

    /** {@code uncompared} are the peers that this node had yet to compare with just before. A scan may miss the doubts that they raise. */
    private record Sealed(int peerBoot, NodeList uncompared) {}

    /** Two old disks are a minority only of more nodes than this. */
    private static final int FEW_NODES = 4;

    private final Shards shards;
    private final ShardContext home;

    /** For each peer, the last time that everything was sealed for it, so that a scan of storage misses nothing. */
    private final Map<Integer, Sealed> sealedFor = new HashMap<>();

    private final Set<Integer> answering = new HashSet<>();

    public RejoinResponder(Shards shards) {
        this.shards = shards;
        this.home = shards.home();
    }

    public void answer(int peer, PeerMessage.Compare question) {
        if (!answering.add(peer)) {
            return;
        }
        Sealed last = sealedFor.get(peer);
        // One boot may compare more than once.
        if (last != null && last.peerBoot() >= question.boot() && question.after() != null) {
            scan(peer, question, last.uncompared());
        } else {
            NodeList uncompared = home.membership.uncompared();
            shards.ask((shard, done) -> shard.context().sealer.sealAll(done), () -> {
                sealedFor.put(peer, new Sealed(question.boot(), uncompared));
                scan(peer, question, uncompared);
            });
        }
    }

    private void scan(int peer, PeerMessage.Compare question, NodeList uncompared) {
        home.storage.scanStates(question.after(), STATES_PER_PAGE, states -> {
            answering.remove(peer);
            List<Summary> shared = new ArrayList<>();
            List<StreamName> unsure = new ArrayList<>();
            for (SealedState each : states) {
                Summary summary = Summary.of(each.stream(), each.state());
                if (summary.record().lists(peer) || summary.promised().node() == peer) {
                    shared.add(summary);
                    if (summary.record().nodes().size() > FEW_NODES
                            && isUnsure(ReplicaState.of(each.stream(), each.state()), peer, uncompared)) {
                        unsure.add(each.stream());
                    }
                }
            }
            StreamName resumeAfter = SealedState.resumeAfter(states, STATES_PER_PAGE);
            home.peers.send(peer, new PeerMessage.Compared(question, shared, unsure, resumeAfter));
        });
    }

    /**
     * Whether this replica has yet to hear from a third member. What the asker forgot may then be known to that member alone,
     * since this disk may have forgotten it too. The asker cannot go by its own comparison with that member: it may have shunned
     * it, or have asked before the entry arrived.
     */
    private boolean isUnsure(ReplicaState state, int asker, NodeList uncompared) {
        NodeList others = state.record()
                .nodes()
                .filter(node -> node != asker && !home.membership.view().isRetired(node));
        return others.contains(home.self())
                && state.provenBoot() != home.membership.boot()
                && others.count(node ->
                                uncompared.contains(node) || state.waitsFor().contains(node))
                        > 0;
    }
}
