package io.streamlift.node.rejoin;

import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shards;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Spares a node that crashes from waiting for a peer that was long dead. The node breaks off all dealings with that
 * peer, and has the registry witness this. Whatever its disk then forgets, it did in dealings with some other
 * node, which it does wait for. If that one may have forgotten too, it waits for whomever that one needs: see {@link RejoinResponder}.
 *
 * <pre>
 *   CLOSING (shards stop talking and flush) -> REPORTED (in every heartbeat) -> REOPENING (in none) -> forgotten
 * </pre>
 *
 * Dealings resume only once a heartbeat without the peer has been committed.
 */
public final class PeerFencing {
    private enum Phase {
        CLOSING,
        REPORTED,
        REOPENING
    }

    private final Shards shards;
    private final ShardContext home;
    private final RejoinCheck rejoinCheck;
    private final Map<Integer, Phase> phases = new LinkedHashMap<>();

    /** The last heartbeat that named each peer. */
    private final Map<Integer, Long> lastReported = new HashMap<>();

    private NodeList sought = NodeList.EMPTY;

    public PeerFencing(Shards shards, RejoinCheck rejoinCheck, NodeList shunnedAtBoot) {
        this.shards = shards;
        this.home = shards.home();
        this.rejoinCheck = rejoinCheck;
        shunnedAtBoot.stream().forEach(peer -> phases.put(peer, Phase.REPORTED));
    }

    /** Takes the registry's list of the nodes that concern this one, and keeps them watched. No other is fenced. */
    public void lookFor(NodeList peers) {
        sought = peers;
        peers.stream().filter(peer -> home.membership.view().node(peer) != null).forEach(home.peers::lookOutFor);
    }

    public void tick() {
        phases.replaceAll((peer, phase) -> phase == Phase.REPORTED && isBack(peer) ? Phase.REOPENING : phase);
        for (int i = 0; i < sought.size(); i++) {
            int peer = sought.get(i);
            if (!phases.containsKey(peer)
                    && isListedDown(peer)
                    && !rejoinCheck.isPending(peer)
                    && !home.peers.answers(peer)) {
                close(peer);
            }
        }
    }

    private boolean isBack(int peer) {
        return !isListedDown(peer) || (sought.contains(peer) && home.peers.hasAnswered(peer));
    }

    private boolean isListedDown(int peer) {
        NodeInfo node = home.membership.view().node(peer);
        return node != null && node.state() == NodeInfo.State.DOWN;
    }

    /** The peers that the heartbeat with this number names. */
    public NodeList report(long heartbeat) {
        int[] peers = phases.keySet().stream()
                .filter(peer -> phases.get(peer) == Phase.REPORTED)
                .mapToInt(peer -> peer)
                .toArray();
        Arrays.stream(peers).forEach(peer -> lastReported.put(peer, heartbeat));
        return NodeList.of(peers);
    }

    public void committed(long heartbeat) {
        for (int peer : List.copyOf(phases.keySet())) {
            if (phases.get(peer) == Phase.REOPENING && heartbeat > lastReported.getOrDefault(peer, 0L)) {
                phases.remove(peer);
                home.stats.count(Stat.PEERS_READMITTED);
                shards.tell(shard -> shard.context().peers.setFenced(peer, false));
            }
        }
    }

    private void close(int peer) {
        phases.put(peer, Phase.CLOSING);
        home.stats.count(Stat.PEERS_SHUNNED);
        shards.ask(
                (shard, done) -> {
                    shard.context().peers.setFenced(peer, true);
                    shard.context().journal.afterAllDurable(done);
                },
                () -> phases.put(peer, Phase.REPORTED));
    }
}
