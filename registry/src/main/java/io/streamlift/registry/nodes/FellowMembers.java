package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.registry.table.Tables;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The nodes that share a quorum with each node, and that it must therefore keep pinging. Two followers have nothing else to send each
 * other, so a cut between them would show only once their leader had died.
 */
final class FellowMembers {
    private static final long LEAST_AGE_MILLIS = 500;

    /** Finding them takes a pass over the census, at under a microsecond a shape. This keeps that below 0.5% of the time. */
    private static final int SHAPES_A_MILLISECOND = 5;

    private final Tables tables;
    private List<NodeList> byNode = List.of();
    private long staleAtMillis = Long.MIN_VALUE;

    FellowMembers(Tables tables) {
        this.tables = tables;
    }

    NodeList of(int node) {
        if (tables.globals.nowMillis >= staleAtMillis) {
            staleAtMillis = tables.globals.nowMillis
                    + Math.max(LEAST_AGE_MILLIS, tables.census.shapes() / SHAPES_A_MILLISECOND);
            byNode = find();
        }
        return node < byNode.size() ? byNode.get(node) : NodeList.EMPTY;
    }

    private List<NodeList> find() {
        BitSet[] fellows = new BitSet[tables.nodes.all().size() + 1];
        Arrays.setAll(fellows, _ -> new BitSet());
        tables.census.forEach((shape, _) -> {
            NodeList quorum = shape.quorum();
            for (int i = 0; i < quorum.size(); i++) {
                for (int j = 0; j < i; j++) {
                    fellows[quorum.get(i)].set(quorum.get(j));
                    fellows[quorum.get(j)].set(quorum.get(i));
                }
            }
        });
        return Arrays.stream(fellows)
                .map(ids -> NodeList.of(ids.stream().toArray()))
                .toList();
    }
}
