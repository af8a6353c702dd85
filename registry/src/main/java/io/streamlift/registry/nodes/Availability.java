package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Quorums;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.protocol.registry.PeerCut;
import io.streamlift.protocol.registry.Readiness;
import io.streamlift.protocol.registry.RegistryReply.MissedLeaders;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.RecordCounts;
import io.streamlift.registry.table.Shape;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Derives the readiness of nodes and the availability of streams from the nodes' last heartbeats. Made for one query. */
public final class Availability {
    private final NodeTable nodes;
    private final BitSet unreachable = new BitSet();
    private final BitSet lagging = new BitSet();

    /** The nodes that lagged in the last report of a peer that is down. Nobody else knows which of their shared streams it led. */
    private final BitSet laggedBehindDownPeer = new BitSet();

    /** Those of them that have started since that report. */
    private final BitSet startedBehindDownPeer = new BitSet();

    private final RecordCounts census;

    /** See {@link UnreportedWaits}. It takes a pass over all shapes, which most queries do not need. */
    private @Nullable BitSet madeToWait;

    public Availability(NodeTable nodes, RecordCounts census) {
        this.nodes = nodes;
        this.census = census;
        BitSet lastReports = new BitSet();
        for (NodeEntry node : nodes.all()) {
            // An isolated node misses all its peers, through no fault of theirs.
            if (node.isConnected()) {
                node.health.unreachable().filter(nodes::exists).stream().forEach(unreachable::set);
                node.health.lagging().filter(nodes::exists).stream().forEach(lagging::set);
            } else if (isDown(node) && !node.health.lagging().isEmpty()) {
                lastReports.set(node.id());
            }
        }
        if (!lastReports.isEmpty()) {
            census.forEach((shape, _) -> shape.quorum().stream()
                    .filter(lastReports::get)
                    .forEach(id -> heedLastReport(nodes.get(id), shape.quorum())));
        }
    }

    /** A peer that was being cut off names all the others. That says nothing against those that ran on, and took its streams over. */
    private void heedLastReport(NodeEntry down, NodeList quorum) {
        quorum.filter(down.health.lagging()::contains).stream().forEach(id -> {
            laggedBehindDownPeer.set(id);
            if (!down.isRetired() && nodes.get(id).bootedMillis >= down.heardMillis) {
                startedBehindDownPeer.set(id);
            }
        });
    }

    /** As {@link #of}, for a node that has not been ready since it started. One that has been vouched for serves, and so need not be proven. */
    public Readiness ofStarting(int node) {
        return of(node, laggedBehindDownPeer);
    }

    public Readiness of(int node) {
        if (madeToWait == null) {
            madeToWait = UnreportedWaits.find(nodes, census);
        }
        return nodes.get(node).health.isProven() && !madeToWait.get(node)
                ? of(node, startedBehindDownPeer)
                : Readiness.UNPROVEN;
    }

    /** How a starting node can become ready without the leaders that it lagged behind. Null if that would not be enough, or cannot be done. */
    public @Nullable MissedLeaders missedLeaders(int node) {
        if (!laggedBehindDownPeer.get(node) || of(node, new BitSet()) != Readiness.READY) {
            return null;
        }
        IntPredicate missed =
                id -> isDown(nodes.get(id)) && nodes.get(id).health.lagging().contains(node);
        List<NodeList> quorums = new ArrayList<>();
        census.forEach((shape, _) -> {
            if (shape.quorum().contains(node) && shape.quorum().count(missed) > 0) {
                quorums.add(shape.quorum());
            }
        });
        // A majority that is down may have acknowledged events which no live member holds.
        if (quorums.stream()
                .anyMatch(quorum -> quorum.majority(id -> !nodes.isUp(id)) && !nodes.needsRecovery(quorum))) {
            return null;
        }
        NodeList members = quorums.stream().reduce(NodeList.EMPTY, NodeList::union);
        NodeList leaders = members.filter(missed);
        long heardMillis = leaders.stream()
                .mapToLong(id -> nodes.get(id).heardMillis)
                .max()
                .orElse(0);
        return new MissedLeaders(leaders, members.filter(id -> id != node && nodes.isUp(id)), heardMillis + 1);
    }

    /** A retired node never returns, so its report is heeded only if its peers have another way to end it. */
    private boolean isDown(NodeEntry node) {
        return !node.isUp() && !(node.isRetired() && nodes.replays(OldRule.LAG_ENDS_WITH_ITS_LEADER));
    }

    private Readiness of(int node, BitSet behindDownPeer) {
        NodeHealth health = nodes.get(node).health;
        if (!nodes.isProvenOrVouchedFor(node) || nodes.get(node).awaitsTestimony()) {
            return Readiness.UNPROVEN;
        }
        if (unreachable.get(node) || nodes.get(node).isUnanswered() || health.cut() == PeerCut.ISOLATED) {
            return Readiness.UNREACHABLE;
        }
        if (health.full()) {
            return Readiness.FULL;
        }
        if (lagging.get(node) || behindDownPeer.get(node)) {
            return Readiness.CATCHING_UP;
        }
        return health.fitness() == Fitness.FIT ? Readiness.READY : Readiness.BACKLOGGED;
    }

    /** Whether any stream of this shape may be unable to serve, though it is not lost. */
    public boolean mayWait(Shape shape) {
        return !nodes.isLost(shape.quorum()) && !canServe(shape, this::isInTouch, true);
    }

    /** Whether it {@linkplain #mayWait may wait} for nodes, or waits for a restore. */
    public boolean isListedAsWaiting(Shape shape) {
        return mayWait(shape) || awaitsRestore(shape);
    }

    private boolean awaitsRestore(Shape shape) {
        return shape.isHalfRestored() && !nodes.isLost(shape.quorum());
    }

    /**
     * An upper bound on the streams that wait. Nodes say how many of their replicas are unproven, but not which, so a
     * shape that such replicas could block is counted only as far as there are any.
     */
    public long countWaiting() {
        long certainly = census.sum(shape ->
                awaitsRestore(shape) || (!nodes.isLost(shape.quorum()) && !canServe(shape, this::isInTouch, false)));
        long unproven = nodes.all().stream()
                .filter(NodeEntry::isUp)
                .mapToLong(node -> node.health.unprovenReplicas())
                .sum();
        return unproven == 0 ? certainly : Math.min(certainly + unproven, census.sum(this::isListedAsWaiting));
    }

    /** Those of {@link #countWaiting} that lack only nodes which are cut off from the registry alone. */
    public long countUnknown() {
        BitSet cutOff = new BitSet();
        Lookouts lookouts = new Lookouts(nodes, census);
        nodes.all().stream()
                .filter(node -> node.isUnanswered() || isReachedByItsPeers(node, lookouts))
                .forEach(node -> cutOff.set(node.id()));
        return cutOff.isEmpty()
                ? 0
                : census.sum(shape -> !nodes.isLost(shape.quorum())
                        && !canServe(shape, this::isInTouch, false)
                        && canServe(shape, id -> nodes.isUp(id) || cutOff.get(id), false));
    }

    /** Those of {@link #countWaiting} that have a majority only with silent nodes. Nobody can tell whether those serve or are dead. */
    public long countUnreachable() {
        return census.sum(shape -> {
            NodeList quorum = shape.quorum();
            return !quorum.majority(this::isInTouch)
                    && !nodes.needsRecovery(quorum)
                    && !(quorum.size() == 1
                            && nodes.isUp(quorum.get(0))
                            && nodes.get(quorum.get(0)).lacksWitnesses());
        });
    }

    private boolean isInTouch(int node) {
        return nodes.isUp(node) && !nodes.get(node).isUnanswered();
    }

    /** Its lookouts ping a node that is down, so their report from a while after that began names it unless it answers. */
    private boolean isReachedByItsPeers(NodeEntry node, Lookouts lookouts) {
        return !node.isUp()
                && !node.isRetired()
                && !node.farewell
                && !unreachable.get(node.id())
                && nodes.all().stream()
                        .anyMatch(peer -> isInTouch(peer.id())
                                && lookouts.looksFor(peer, node)
                                && peer.health.audited()
                                && !peer.health.uncompared().contains(node.id())
                                && peer.heardMillis - node.downMillis >= NodeEntry.SILENCE_MILLIS);
    }

    private boolean canServe(Shape shape, IntPredicate runs, boolean withUnprovenReplicas) {
        if (nodes.needsRecovery(shape.quorum())
                || !shape.quorum()
                        .majority(id -> runs.test(id) && nodes.get(id).health.takesAppends())) {
            return false;
        }
        int first = shape.quorum().get(0);
        if (shape.quorum().size() == 1 && nodes.get(first).lacksWitnesses()) {
            return false;
        }
        // A lone owner that has crashed in mid-move asks its sync nodes before it serves.
        if (shape.quorum().size() == 1
                && !needs(first, shape, withUnprovenReplicas)
                        .all(peer -> runs.test(peer)
                                && !nodes.get(first).health.unreachable().contains(peer))) {
            return false;
        }
        return Quorums.canServe(
                shape.quorum(),
                runs,
                member -> nodes.get(member).health.cutOff(),
                member -> needs(member, shape, withUnprovenReplicas));
    }

    private NodeList needs(int member, Shape shape, boolean withUnprovenReplicas) {
        NodeHealth health = nodes.get(member).health;
        if (health.isProven() || nodes.mayExclude(member)) {
            return NodeList.EMPTY;
        }
        NodeList peers = shape.nodes().filter(peer -> !nodes.get(peer).isRetired());
        if (!health.audited() || peers.count(health.uncompared()::contains) > 0) {
            return peers;
        }
        return withUnprovenReplicas ? peers.filter(health.witnesses()::contains) : NodeList.EMPTY;
    }
}
