package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.RecordCounts;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Which nodes keep pinging a node that is down, and so can say whether it still answers. Those are the ones that it could serve with:
 * the other nodes of its records, and its witnesses. Its neighbours in the ring ping it too, so that they have fenced it before repair
 * gives them its streams. Their number does not grow with the cluster. It describes the moment at which it was made.
 *
 * <p>The members of a quorum ping each other while they are up too. Two followers have nothing else to send, and a cut between them
 * would show only once their leader had died.
 */
final class Lookouts {
    /** With three zones, a node's peers are within nine places of it, and their targets for repair within eighteen more. */
    private static final int NEIGHBOURS = 54;

    private final BitSet down = new BitSet();
    private final Map<Integer, BitSet> soughtBy = new HashMap<>();
    private final BitSet[] fellowMembers;

    Lookouts(NodeTable nodes, RecordCounts census) {
        for (NodeEntry node : nodes.all()) {
            if (node.info.state() == NodeInfo.State.DOWN) {
                down.set(node.id());
                post(nodes.ring().neighboursOf(node.id(), NEIGHBOURS), node.id());
                post(node.panel.members().union(node.formerPanel.members()), node.id());
            }
        }
        fellowMembers = new BitSet[nodes.all().size() + 1];
        Arrays.setAll(fellowMembers, _ -> new BitSet());
        census.forEach((shape, _) -> introduce(shape.quorum()));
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

    /** The nodes that this one is to ping. */
    NodeList soughtBy(int node) {
        BitSet sought = new BitSet();
        sought.or(fellowMembers[node]);
        sought.or(soughtBy.getOrDefault(node, sought));
        sought.clear(node);
        return NodeList.of(sought.stream().toArray());
    }

    boolean looksFor(NodeEntry lookout, NodeEntry missing) {
        BitSet sought = soughtBy.get(lookout.id());
        return sought != null && sought.get(missing.id());
    }

    private void introduce(NodeList quorum) {
        for (int i = 0; i < quorum.size(); i++) {
            for (int j = 0; j < quorum.size(); j++) {
                fellowMembers[quorum.get(i)].set(quorum.get(j));
            }
        }
    }

    private void post(NodeList lookouts, int missing) {
        for (int i = 0; i < lookouts.size(); i++) {
            if (lookouts.get(i) != missing) {
                soughtBy.computeIfAbsent(lookouts.get(i), _ -> new BitSet()).set(missing);
            }
        }
    }
}
