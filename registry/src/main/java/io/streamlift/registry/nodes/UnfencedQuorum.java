package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;

/**
 * Finds nodes that could still be serving a lost stream, which a recovery would then fork. A settled quorum needs no word from the
 * registry, so nodes that are cut off together look dead and go on. A node has no dealings with one that it knows to be retired.
 */
public final class UnfencedQuorum {
    private static final Pattern FIXED_ADDRESS = Pattern.compile("(localhost|[0-9.]+|\\[.*]):[0-9]+");

    private final NodeTable nodes;
    private final NodeList quorum;
    private final long lossViewVersion;

    /** A member that has the view of that version refuses the stream. */
    public UnfencedQuorum(NodeTable nodes, NodeList quorum, long lossViewVersion) {
        this.nodes = nodes;
        this.quorum = quorum;
        this.lossViewVersion = lossViewVersion;
    }

    /** Some of these nodes that could acknowledge an append together, or none. */
    public NodeList among(IntPredicate candidates) {
        // The latest view in which each is still a member leaves the most nodes that may not have seen a later one.
        return nodes.all().stream()
                .filter(node -> node.isRetired() && isInvolved(node.id()))
                .map(node -> Math.min(node.retiredViewVersion, lossViewVersion))
                .map(version -> servingBefore(version, candidates))
                .filter(serving -> !serving.isEmpty())
                .findFirst()
                .orElseGet(() -> servingBefore(lossViewVersion, candidates));
    }

    private boolean isInvolved(int id) {
        return quorum.contains(id)
                || (quorum.size() == 1 && nodes.get(quorum.get(0)).isWitnessedBy(id));
    }

    private NodeList servingBefore(long viewVersion, IntPredicate candidates) {
        IntPredicate unaware = candidates.and(id -> mayRunBefore(nodes.get(id), viewVersion));
        if (!quorum.majority(unaware)) {
            return NodeList.EMPTY;
        }
        if (quorum.size() > 1) {
            return quorum.filter(unaware);
        }
        NodeEntry owner = nodes.get(quorum.get(0));
        for (WitnessSet panel : List.of(owner.panel, owner.formerPanel)) {
            NodeList witnesses = panel.members().filter(unaware);
            if (!witnesses.isEmpty() && witnesses.size() >= panel.needed()) {
                return quorum.union(witnesses);
            }
        }
        return NodeList.EMPTY;
    }

    /** Whether it may be running with an earlier view than that, in which it is not retired. */
    private boolean mayRunBefore(NodeEntry node, long viewVersion) {
        return !node.farewell
                && node.knownViewVersion < viewVersion
                && (!node.isRetired() || (node.retiredViewVersion >= viewVersion && !hasLostItsAddress(node)));
    }

    /** Two processes cannot listen at one address. A host name shows nothing, since it can move while the old machine runs on. */
    private boolean hasLostItsAddress(NodeEntry node) {
        String address = node.info.address();
        return FIXED_ADDRESS.matcher(address).matches()
                && nodes.all().stream()
                        .anyMatch(other -> other.bootedMillis > node.bootedMillis
                                && other.info.address().equals(address));
    }
}
