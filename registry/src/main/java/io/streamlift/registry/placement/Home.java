package io.streamlift.registry.placement;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.Arrays;
import java.util.List;

/**
 * One node's slots while a table is being spread. Their rows come in several variants, so that the node's failure is
 * borne by as many neighbours.
 */
final class Home {
    /** The factor at which load is evened out. */
    static final int USUAL_FACTOR = 3;

    private final int id;
    private final List<Integer> slots;
    private final NodeList[] variants = new NodeList[Ring.WINDOW];
    private final int[] uses = new int[Ring.WINDOW];

    Home(int id, List<Integer> slots, Placement placement) {
        this.id = id;
        this.slots = slots;
        Arrays.setAll(variants, variant -> placement.row(id, variant));
    }

    int id() {
        return id;
    }

    List<Integer> slots() {
        return slots;
    }

    /**
     * Takes the variant that has been used least and whose replicas have least so far, and adds to their counts. Equal
     * use alone is not enough: where zones differ in size, some nodes are in more windows than others. Nodes of the old
     * row count as a little lighter, since keeping them moves no data, and as weightless if the slot is heavy.
     */
    NodeList takeRow(NodeList old, boolean heavy, int weight, int[] replicas) {
        int discount = heavy ? StreamName.SLOTS : slots.size() / 16;
        int best = 0;
        int least = Integer.MAX_VALUE;
        for (int variant = 0; variant < variants.length; variant++) {
            int cost = uses[variant];
            for (int place = 1; place < Math.min(USUAL_FACTOR, variants[variant].size()); place++) {
                int node = variants[variant].get(place);
                cost += replicas[node] - (isUsual(node, old) ? discount : 0);
            }
            if (cost < least) {
                least = cost;
                best = variant;
            }
        }
        uses[best]++;
        for (int place = 1; place < Math.min(USUAL_FACTOR, variants[best].size()); place++) {
            replicas[variants[best].get(place)] += weight;
        }
        return variants[best];
    }

    private static boolean isUsual(int node, NodeList row) {
        for (int place = 0; place < Math.min(USUAL_FACTOR, row.size()); place++) {
            if (row.get(place) == node) {
                return true;
            }
        }
        return false;
    }
}
