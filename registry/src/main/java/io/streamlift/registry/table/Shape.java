package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;

/** A record without its epoch. Placement keeps shapes few, so counts by shape answer most questions with no scan. */
public record Shape(NodeList quorum, NodeList next) {
    public static Shape of(StreamRecord record) {
        return new Shape(record.quorum(), record.next());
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
