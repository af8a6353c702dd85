package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Finds nodes that could still be serving a lost stream, which a recovery would then fork. A settled quorum needs no word from the
 * registry, so nodes that are cut off together look dead and go on. A node has no dealings with one that it knows to be retired.
 * Modelled in testing/spec/model/fence.pml.
 */
public final class UnfencedQuorum {
    private final NodeTable nodes;
    private final NodeList quorum;
    private final NodeList next;
    private final long lossViewVersion;

    public UnfencedQuorum(NodeTable nodes, Shape shape) {
        this.nodes = nodes;
        quorum = shape.quorum();
        next = shape.next();
        lossViewVersion = lossViewVersionOf(nodes, quorum);
    }

    /** A member that has the view of this version refuses the stream. */
    public static long lossViewVersionOf(NodeTable nodes, NodeList quorum) {
        return quorum.stream().mapToLong(id -> nodes.get(id).lossViewVersion).reduce(0, Math::max);
    }

    /** Whether some lost stream of that node may still be served. */
    static boolean existsWith(Tables tables, int id) {
        return tables.census.sum(shape -> shape.lists(id)
                        && tables.nodes.needsRecovery(shape.quorum())
                        && !new UnfencedQuorum(tables.nodes, shape)
                                .among(_ -> true)
                                .isEmpty())
                > 0;
    }

    /** Some of these nodes that could acknowledge an append together, or none. */
    public NodeList among(IntPredicate candidates) {
        IntPredicate running = candidates.and(id -> mayRun(nodes.get(id)));
        return quorum.union(next).stream()
                .filter(running.and(this::isUnaware))
                .mapToObj(leader ->
                        servingUnder(leader, running.and(id -> dealsWith(leader, id) && dealsWith(id, leader))))
                .filter(serving -> !serving.isEmpty())
                .findFirst()
                .orElse(NodeList.EMPTY);
    }

    /** The leader must deal with each of them, but they need not deal with each other. */
    private NodeList servingUnder(int leader, IntPredicate peer) {
        IntPredicate follows = peer.and(this::isUnaware);
        if (!quorum.majority(follows)) {
            return NodeList.EMPTY;
        }
        if (quorum.size() > 1 && quorum.contains(leader)) {
            return quorum.filter(follows);
        }
        if (!next.isEmpty() && next.majority(follows)) {
            return quorum.union(next).filter(follows);
        }
        NodeEntry owner = nodes.get(leader);
        for (WitnessSet panel : List.of(owner.panel, owner.formerPanel)) {
            NodeList witnesses = panel.members().filter(peer);
            if (quorum.contains(leader) && !witnesses.isEmpty() && witnesses.size() >= panel.needed()) {
                return quorum.union(witnesses);
            }
        }
        return NodeList.EMPTY;
    }

    private boolean isUnaware(int id) {
        return nodes.get(id).knownViewVersion < lossViewVersion;
    }

    private boolean dealsWith(int id, int other) {
        return !nodes.get(other).isRetired() || nodes.get(id).knownViewVersion < nodes.get(other).retiredViewVersion;
    }

    private boolean mayRun(NodeEntry node) {
        return !node.farewell && dealsWith(node.id(), node.id()) && !(node.isRetired() && hasLostItsAddress(node));
    }

    /** The retired nodes that pass the test may have acknowledged appends until now, so the wait for their retries begins again. */
    static void mayHaveServedUntilNow(Tables tables, Predicate<NodeEntry> test) {
        for (NodeEntry node : tables.nodes.all()) {
            if (!tables.globals.replays(OldRule.RETIRED_NODES_FORGOTTEN)
                    && !node.farewell
                    && node.knownViewVersion < node.retiredViewVersion
                    && test.test(node)) {
                tables.nodes.edit(node.id()).downMillis = tables.globals.nowMillis;
                // Nodes time the wait from the view that this makes.
                tables.nodes.setUnvouched(node.id(), node.unvouched);
            }
        }
    }

    /** Two processes cannot listen at one address. Only one that cannot move to another machine shows anything. */
    private boolean hasLostItsAddress(NodeEntry node) {
        String address = node.info.address();
        return node.info.hasLoopbackAddress()
                && nodes.all().stream()
                        .anyMatch(other -> other.bootedMillis > node.bootedMillis
                                && other.info.address().equals(address));
    }
}
