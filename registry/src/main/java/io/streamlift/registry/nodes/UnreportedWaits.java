package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.RecordCounts;
import io.streamlift.registry.table.Shape;
import java.util.BitSet;

/**
 * Finds the nodes with a replica that may be waiting after a vouch, although their last heartbeats do not show it.
 *
 * <ul>
 *   <li>If more than two members stay in an exclusion, each counts only beside the others from its vote on, even if its own disk is proven.
 *       Any vouched member can ask for that vote at any moment.
 *   <li>A node does not count the replicas that wait for a retired disk. They go on waiting until it hears that a vouch has ended that.
 * </ul>
 */
final class UnreportedWaits {
    private static final int FEWEST_THAT_WAIT = 3;

    private UnreportedWaits() {}

    static BitSet find(NodeTable nodes, RecordCounts census) {
        BitSet waiting = new BitSet();
        census.forEach((shape, _) -> {
            NodeList quorum = shape.quorum();
            boolean excludes = hasBegun(nodes, shape) || mayBegin(nodes, quorum);
            long liftedInView = lastChangeOfARetiredDisk(nodes, quorum);
            if ((excludes || liftedInView > 0) && !nodes.needsRecovery(quorum)) {
                quorum.stream()
                        .filter(id -> nodes.isUp(id) && (excludes || nodes.get(id).knownViewVersion < liftedInView))
                        .forEach(waiting::set);
            }
        });
        return waiting;
    }

    /** The last view that changed who waits for a member which was retired before it, or 0. */
    private static long lastChangeOfARetiredDisk(NodeTable nodes, NodeList quorum) {
        long version = 0;
        for (int i = 0; i < quorum.size(); i++) {
            NodeEntry member = nodes.get(quorum.get(i));
            if (member.isRetired() && member.lossViewVersion > member.retiredViewVersion) {
                version = Math.max(version, member.lossViewVersion);
            }
        }
        return version;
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
