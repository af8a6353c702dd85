package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import org.jspecify.annotations.Nullable;

/** A record without its epoch. Placement keeps shapes few, so counts by shape answer most questions with no scan. */
public record Shape(NodeList quorum, NodeList next) {
    public static Shape of(StreamRecord record) {
        return new Shape(record.quorum(), record.next());
    }

    /** Quorums are runs of neighbouring ids, which the usual multiplier of 31 maps onto each other. */
    @Override
    public int hashCode() {
        return mix(mix(quorum.size(), quorum), next);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Shape shape && quorum.equals(shape.quorum) && next.equals(shape.next);
    }

    private static int mix(int seed, NodeList nodes) {
        int hash = seed;
        for (int i = 0; i < nodes.size(); i++) {
            hash = (hash + nodes.get(i)) * 0x9E3779B1;
        }
        return hash;
    }

    public boolean isMoving() {
        return !next.isEmpty();
    }

    public boolean lists(int node) {
        return quorum.contains(node) || next.contains(node);
    }

    public NodeList nodes() {
        return quorum.union(next);
    }
}
