package io.streamlift.client.core;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;

/**
 * What is believed about where a stream is.
 *
 * @param epoch the highest seen, or 0
 * @param leader the node to ask first, or {@link NodeList#NOBODY}
 * @param quorum that epoch's quorum, or empty if only the slot table is known
 * @param next the quorum that it was moving to in that epoch, or empty
 */
record Route(int epoch, int leader, NodeList quorum, NodeList next) {
    static final Route NONE = of(StreamRecord.NONE, NodeList.NOBODY);

    static Route of(StreamRecord record, int leader) {
        return new Route(record.epoch(), leader, record.quorum(), record.next());
    }

    /** Whether the stream has, or may by now have, a majority without its leader. */
    boolean mayHaveOtherMajority() {
        return quorum.isEmpty() || quorum.size() >= 3 || !next.isEmpty();
    }

    /** Whether it was last known to have no majority without its leader, though it may be moving to one. */
    boolean hadFewCopies() {
        return !quorum.isEmpty() && quorum.size() < 3;
    }

    Route ledBy(int node) {
        return new Route(epoch, node, quorum, next);
    }
}
