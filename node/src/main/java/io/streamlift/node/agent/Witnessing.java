package io.streamlift.node.agent;

import io.streamlift.node.log.Summary;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The other side of a {@link Comparison}: tells a restarted peer what this node has of the streams they share. */
final class Witnessing {
    /** Each page costs a round trip through busy loops, and holds this one for a millisecond or two. */
    private static final int STATES_PER_PAGE = 4096;

    private final Shards shards;
    private final ShardContext home;

    /** For each peer, the boot since which everything has been sealed, so that a scan of storage misses nothing. */
    private final Map<Integer, Integer> sealedForBoot = new HashMap<>();

    private final Set<Integer> answering = new HashSet<>();

    Witnessing(Shards shards) {
        this.shards = shards;
        this.home = shards.home();
    }

    void answer(int peer, PeerMessage.Compare question) {
        if (!answering.add(peer)) {
            return;
        }
        if (sealedForBoot.getOrDefault(peer, 0) >= question.boot()) {
            scan(peer, question);
        } else {
            shards.ask((shard, done) -> shard.context().sealer.sealAll(done), () -> {
                sealedForBoot.put(peer, question.boot());
                scan(peer, question);
            });
        }
    }

    private void scan(int peer, PeerMessage.Compare question) {
        home.storage.scanStates(question.after(), STATES_PER_PAGE, states -> {
            answering.remove(peer);
            List<Summary> shared = states.stream()
                    .map(each -> Summary.of(each.stream(), each.state()))
                    .filter(summary ->
                            summary.record().lists(peer) || summary.promised().node() == peer)
                    .toList();
            StreamName resumeAfter = states.size() < STATES_PER_PAGE ? null : states.getLast().stream();
            home.peers.send(peer, new PeerMessage.Compared(question, shared, resumeAfter));
        });
    }
}
