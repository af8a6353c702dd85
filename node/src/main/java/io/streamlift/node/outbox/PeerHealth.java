package io.streamlift.node.outbox;

import io.streamlift.node.pacing.NodeLoad;
import io.streamlift.node.peer.Connectivity;
import io.streamlift.node.peer.Sender;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.Fitness;

/** What peers say of their load, links and disks in every frame, and so which of them should be given streams or events. */
public final class PeerHealth {
    private final Peers peers;
    private final PeerTable table;
    private final Membership membership;
    private final NodeLoad load;
    private int fullPeers;

    PeerHealth(Peers peers, PeerTable table, Membership membership, NodeLoad load) {
        this.peers = peers;
        this.table = table;
        this.membership = membership;
        this.load = load;
    }

    void heard(Peer peer, Sender sender) {
        peer.fitness = sender.fitness();
        peer.connectivity = sender.connectivity();
        peer.reachesRegistry = sender.reachesRegistry();
        if (peer.full != sender.full()) {
            peer.full = sender.full();
            fullPeers += peer.full ? 1 : -1;
        }
    }

    /** Whether the node, which may be this one, should be given streams to lead. */
    public boolean isFit(int node) {
        return fitnessOf(node) == Fitness.FIT
                && !isLossy(node)
                && (node == membership.self() || peers.isSteady(node, FailureDetector.STEADY_MILLIS));
    }

    /**
     * Whether the leader is slow or loses packets, and its streams would be better off with the other node. Either may be
     * this one. A lossy node sees no peer as steady, and even a busy peer serves better than it does.
     */
    public boolean shouldRelieve(int leader, int other) {
        return (fitnessOf(leader) == Fitness.SLOW && isFit(other))
                || (isLossy(leader) && !isLossy(other) && fitnessOf(other) != Fitness.SLOW && peers.isAlive(other));
    }

    /**
     * What this node tells the registry, where it decides readiness. A node that keeps up has no backlog that an operator could wait
     * out. It is still called slow if most of its peers are fit, since then its machine is at fault.
     */
    public Fitness ownFitnessAmongPeers() {
        NodeList heard = table.select(peer -> peer.id != membership.self()
                && peer.everAnswered
                && !peer.down
                && peer.wasHeardLately(table.awakeMillis));
        boolean standsOut = heard.majority(node -> fitnessOf(node) == Fitness.FIT);
        return load.keepsUp() && !(standsOut && isSlow(membership.self())) ? Fitness.FIT : load.fitness();
    }

    public boolean isSlow(int node) {
        return fitnessOf(node) == Fitness.SLOW;
    }

    /** As of the peer's last pong. */
    public int jitterPerMille(int node) {
        return table.watched(node).jitterPerMille;
    }

    /** Whether peers whose disks are full keep the quorum from having a majority that could take a new event. */
    public boolean lackRoom(NodeList quorum) {
        return hasFullPeer(quorum) && !quorum.majority(node -> peers.isAlive(node) && !isFull(node));
    }

    public boolean hasFullPeer(NodeList quorum) {
        return fullPeers > 0 && quorum.first(this::isFull) != NodeList.NOBODY;
    }

    /** Whether the node is a peer that is alive, and has said that its disk has no room for appends. */
    public boolean isFull(int node) {
        return node != membership.self() && peers.isAlive(node) && table.get(node).full;
    }

    /** Whether the peer last said that the registry answers it. */
    public boolean reachesRegistry(int node) {
        return table.get(node).reachesRegistry;
    }

    private boolean isLossy(int node) {
        return (node == membership.self() ? load.connectivity() : table.get(node).connectivity) == Connectivity.LOSSY;
    }

    private Fitness fitnessOf(int node) {
        return node == membership.self() ? load.fitness() : table.get(node).fitness;
    }
}
