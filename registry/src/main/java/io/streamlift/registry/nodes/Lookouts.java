package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.RecordCounts;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Which nodes keep pinging a node that is down, and so can say whether it still answers. Those are the ones that it could serve with:
 * the other nodes of its records, and its witnesses. Its neighbours in the ring ping it too, so that they have fenced it before repair
 * gives them its streams. Their number does not grow with the cluster. It describes the moment at which it was made.
 */
final class Lookouts {
    /** With three zones, a node's peers are within nine places of it, and their targets for repair within eighteen more. */
    private static final int NEIGHBOURS = 54;

    private final BitSet down = new BitSet();
    private final Map<Integer, BitSet> soughtBy = new HashMap<>();

    Lookouts(NodeTable nodes, RecordCounts census) {
        for (NodeEntry node : nodes.all()) {
            if (node.info.state() == NodeInfo.State.DOWN) {
                down.set(node.id());
                post(nodes.ring().neighboursOf(node.id(), NEIGHBOURS), node.id());
                post(node.panel.members().union(node.formerPanel.members()), node.id());
            }
        }
        if (!down.isEmpty()) {
            census.forEach((shape, _) -> {
                NodeList listed = shape.nodes();
                for (int i = 0; i < listed.size(); i++) {
                    if (down.get(listed.get(i))) {
                        post(listed, listed.get(i));
                    }
                }
            });
        }
    }

    /** The nodes that are down, and that this one is to ping. */
    NodeList soughtBy(int node) {
        BitSet sought = soughtBy.get(node);
        return sought == null ? NodeList.EMPTY : NodeList.of(sought.stream().toArray());
    }

    boolean looksFor(NodeEntry lookout, NodeEntry missing) {
        BitSet sought = soughtBy.get(lookout.id());
        return sought != null && sought.get(missing.id());
    }

    private void post(NodeList lookouts, int missing) {
        for (int i = 0; i < lookouts.size(); i++) {
            if (lookouts.get(i) != missing) {
                soughtBy.computeIfAbsent(lookouts.get(i), _ -> new BitSet()).set(missing);
            }
        }
    }
}
