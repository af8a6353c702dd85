package io.streamlift.registry.placement;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;

/**
 * Chooses the new homes of a leaving node's slots, one after another. A slot goes to one of its usual replicas, which often have its streams
 * already, or to a node that was added since the last rebalance. So replacing nodes spreads their load and needs no rebalance.
 */
final class Heirs {
    private final Placement placement;
    private final int[] homes;
    private final NodeList newcomers;

    Heirs(List<NodeList> table, String zone, Placement placement) {
        this.placement = placement;
        NodeList accepting = placement.accepting();
        homes = new int[accepting.stream().max().orElse(0) + 1];
        table.stream()
                .mapToInt(row -> row.first(_ -> true))
                .filter(this::mayInherit)
                .forEach(home -> homes[home]++);
        // A node counts as new until it has three quarters of an even share.
        NodeList all =
                accepting.filter(id -> mayInherit(id) && 4L * homes[id] * accepting.size() < 3L * StreamName.SLOTS);
        // One of the same zone also takes the copies that leave, so clients find the streams at their home.
        NodeList ofZone = all.filter(id -> placement.isInZone(id, zone));
        newcomers = ofZone.isEmpty() ? all : ofZone;
    }

    /** The candidate with the fewest slots so far, or else the first of the replicas, if there is any. */
    int next(NodeList replicas) {
        NodeList candidates = replicas.filter(this::mayInherit).union(newcomers);
        if (candidates.isEmpty()) {
            return replicas.first(_ -> true);
        }
        int heir = candidates.get(0);
        for (int i = 1; i < candidates.size(); i++) {
            heir = homes[candidates.get(i)] < homes[heir] ? candidates.get(i) : heir;
        }
        homes[heir]++;
        return heir;
    }

    private boolean mayInherit(int node) {
        return node != NodeList.NOBODY && placement.accepts(node) && !placement.isTight(node);
    }
}
