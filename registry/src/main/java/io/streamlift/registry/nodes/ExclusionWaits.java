package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.RecordCounts;
import io.streamlift.registry.table.Shape;
import java.util.BitSet;

/**
 * Finds the nodes that an exclusion may have made wait since their last heartbeats. If more than two members stay, each counts only beside
 * the others from its vote on, even if its own disk is proven. Any vouched member can ask for that vote at any moment.
 */
final class ExclusionWaits {
    private static final int FEWEST_THAT_WAIT = 3;

    private ExclusionWaits() {}

    static BitSet find(NodeTable nodes, RecordCounts census) {
        BitSet waiting = new BitSet();
        census.forEach((shape, _) -> {
            if ((hasBegun(nodes, shape) || mayBegin(nodes, shape.quorum())) && !nodes.needsRecovery(shape.quorum())) {
                shape.quorum().stream().filter(nodes::isUp).forEach(waiting::set);
            }
        });
        return waiting;
    }

    private static boolean hasBegun(NodeTable nodes, Shape shape) {
        return shape.formerFactor() != 0 && shape.quorum().size() >= FEWEST_THAT_WAIT && nodes.hasFifthVersion();
    }

    private static boolean mayBegin(NodeTable nodes, NodeList quorum) {
        return quorum.size() > FEWEST_THAT_WAIT
                && quorum.count(id -> missesAMember(nodes, nodes.get(id), quorum)) > 0
                && quorum.majority(nodes::isUp);
    }

    private static boolean missesAMember(NodeTable nodes, NodeEntry node, NodeList quorum) {
        NodeHealth health = node.health;
        return node.isUp()
                && node.disk.vouchedBoot == node.boot
                && (!health.audited()
                        || quorum.count(peer -> health.uncompared().contains(peer)
                                        || (health.witnesses().contains(peer)
                                                && (!nodes.isUp(peer)
                                                        || health.unreachable().contains(peer))))
                                > 0);
    }
}
