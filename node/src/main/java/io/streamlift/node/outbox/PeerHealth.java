package io.streamlift.node.outbox;

import io.streamlift.node.host.Host;
import io.streamlift.node.pacing.Demotion;
import io.streamlift.node.pacing.NodeLoad;
import io.streamlift.node.peer.Connectivity;
import io.streamlift.node.peer.Sender;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Fitness;
import java.util.List;

/**
 * Gives one {@link Verdict} on each node, from what that says of its load and links in every frame, and from its pongs. It also
 * knows whose disks have room for events.
 */
public final class PeerHealth {
    /** How many other nodes are pinged when this one may be at fault, to learn whether it is. */
    private static final int PEERS_TO_COMPARE = 3;

    /** The jitter in an older pong is left out of a comparison. */
    private static final long FRESH_MILLIS = 2_000;

    /** A pause counts for no more than this. */
    private static final long LONGEST_TICK_MILLIS = 200;

    private final Peers peers;
    private final PeerTable table;
    private final Membership membership;
    private final NodeLoad load;
    private final Host host;
    private final Stats stats;
    private final int shard;
    private final PacketLossDetector packetLoss;
    private final SlowSpell ownSlowSpell = new SlowSpell();
    private int fullPeers;
    private long tickedMillis;

    /** As of the last tick. It spares each append a look at its peers. */
    private boolean anySilent;

    private boolean justMissedAPeer;

    PeerHealth(Peers peers, PeerTable table, Membership membership, NodeLoad load, Host host, Stats stats, int shard) {
        this.peers = peers;
        this.table = table;
        this.membership = membership;
        this.load = load;
        this.host = host;
        this.stats = stats;
        this.shard = shard;
        tickedMillis = host.nanoTime() / 1_000_000;
        packetLoss = new PacketLossDetector(load, shard);
    }

    void heard(Peer peer, Sender sender) {
        peer.fitness = sender.fitness();
        peer.demoted = sender.demoted();
        peer.connectivity = sender.connectivity();
        if (peer.connectivity == Connectivity.UNKNOWN) {
            peer.stalls.excuseRepeats(table.awakeMillis);
        }
        peer.reachesRegistry = sender.reachesRegistry();
        if (peer.full != sender.full()) {
            peer.full = sender.full();
            fullPeers += peer.full ? 1 : -1;
        }
    }

    /** Judges this node by comparing it with its peers. They hear of the outcome in its frames. */
    void tick() {
        // The ticks of a starved loop are far apart, and it must not take that much longer to give its streams up.
        long nowMillis = host.nanoTime() / 1_000_000;
        long elapsedMillis = Math.min(nowMillis - tickedMillis, LONGEST_TICK_MILLIS);
        tickedMillis = nowMillis;
        anySilent = false;
        justMissedAPeer = false;
        ownSlowSpell.tick(isBehind(load.fitness(), load.demotion.isInForce()), elapsedMillis);
        for (Peer peer : table.all()) {
            peer.slowSpell.tick(isBehind(peer.fitness, peer.demoted), elapsedMillis);
            anySilent |= peer.silent;
            justMissedAPeer |= peer.silent && !peer.wasSilent;
            peer.wasSilent = peer.silent;
            if (peer.everAnswered && isFreshlyMissed(peer)) {
                load.noteLostPeer(shard);
            }
        }
        if (packetLoss.judge(table.all(), table.awakeMillis, membership.hasFifthVersion())) {
            watchOthers();
        }
        if (shard == 0) {
            judgeDemotion(elapsedMillis);
        }
    }

    /** A backlog on a slow machine does not pass by itself. */
    private static boolean isBehind(Fitness fitness, boolean demoted) {
        return fitness == Fitness.SLOW || (demoted && fitness == Fitness.BUSY);
    }

    private void judgeDemotion(long elapsedMillis) {
        Demotion demotion = load.demotion;
        boolean before = demotion.isInForce();
        List<Demotion.Reading> others = List.of();
        if (demotion.needsComparing()) {
            watchOthers();
            others = table.select(peer -> peer.everAnswered && table.awakeMillis - peer.heardAt < FRESH_MILLIS).stream()
                    .mapToObj(table::get)
                    .map(peer -> new Demotion.Reading(peer.jitterPerMille, peer.demoted))
                    .toList();
        }
        demotion.judge(elapsedMillis, others, host.allowsDemotion());
        if (demotion.isInForce() && !before) {
            stats.count(Stat.DEMOTIONS);
        }
        stats.set(Stat.DEMOTED, demotion.isInForce() ? 1 : 0);
        stats.set(Stat.LATE_TICKS_PER_MILLE, demotion.jitterPerMille());
    }

    /** Two followers of one leader have no dealings with each other. */
    private void watchOthers() {
        table.others().filter(table::isListedUp).limit(PEERS_TO_COMPARE).forEach(peer -> table.watched(peer.id));
    }

    /** The node may be this one. Asking keeps it watched. */
    Verdict verdictOn(int node) {
        if (!peers.isAlive(node)) {
            return Verdict.DOWN;
        }
        if (isSilent(node)) {
            return Verdict.SILENT;
        }
        if (isLossy(node)) {
            return Verdict.LOSSY;
        }
        if (isSlow(node)) {
            return Verdict.SLOW;
        }
        if (isDemoted(node)) {
            return Verdict.DEMOTED;
        }
        boolean steady = node == membership.self() || peers.isSteady(node, FailureDetector.STEADY_MILLIS);
        return steady && fitnessOf(node) == Fitness.FIT ? Verdict.FIT : Verdict.BUSY;
    }

    /** Whether the node, which may be this one, should be given streams to lead. */
    public boolean isFit(int node) {
        return verdictOn(node) == Verdict.FIT;
    }

    /** Whether the leader's streams would be better off with the other node. Either may be this one. */
    public boolean shouldRelieve(int leader, int other) {
        Verdict ofLeader = verdictOn(leader);
        Verdict ofOther = verdictOn(other);
        return ofLeader.yieldsTo(ofOther)
                || (ofOther.compareTo(Verdict.SLOW) < 0
                        && slowSpellOf(leader).hasLasted()
                        && slowSpellOf(other).isLongPast());
    }

    private SlowSpell slowSpellOf(int node) {
        return node == membership.self() ? ownSlowSpell : table.get(node).slowSpell;
    }

    /** Whether the node, which may be this one, is so much later than its peers that it leads only where no other member can. */
    public boolean isDemoted(int node) {
        return node == membership.self() ? load.demotion.isInForce() : table.get(node).demoted;
    }

    /** Whether the node has been quiet for long enough to be taken over, though it is not yet down. */
    public boolean isSilent(int node) {
        return anySilent && node != membership.self() && table.get(node).silent;
    }

    /** Whether the node is silent or down. */
    public boolean isMissed(int node) {
        return !peers.isAlive(node) || isSilent(node);
    }

    /** Whether some peer fell silent at the last tick. */
    public boolean hasJustMissedAPeer() {
        return justMissedAPeer;
    }

    /**
     * Whether a majority has fallen silent, and so may be taking the stream over. This node should then send its clients there,
     * without waiting until those are down. A move is given the longer time, since giving it up costs more.
     */
    public boolean isCutOffFrom(StreamRecord record) {
        return anySilent
                && !record.isMoving()
                && record.quorum().majority(node -> node != membership.self() && isFreshlyMissed(table.get(node)));
    }

    private boolean isFreshlyMissed(Peer peer) {
        return peer.silent || (peer.down && table.awakeMillis - peer.changedAt < FailureDetector.OVERDUE_MILLIS);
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
