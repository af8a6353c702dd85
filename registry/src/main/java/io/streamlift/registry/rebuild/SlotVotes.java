package io.streamlift.registry.rebuild;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.Arrays;
import java.util.List;

/** Finds for each slot the node that leads most of its streams, if one does, by Boyer and Moore's majority vote. */
final class SlotVotes {
    private final NodeList[] quorums = new NodeList[StreamName.SLOTS];
    private final long[] leads = new long[StreamName.SLOTS];

    SlotVotes() {
        Arrays.fill(quorums, NodeList.EMPTY);
    }

    void add(int slot, NodeList quorum) {
        boolean agrees = leads[slot] == 0 || quorums[slot].get(0) == quorum.get(0);
        if (leads[slot] == 0 || (agrees && quorum.size() > quorums[slot].size())) {
            quorums[slot] = quorum;
        }
        leads[slot] += agrees ? 1 : -1;
    }

    /** For each slot, the longest quorum that such a node leads, or none if it has no stream. */
    List<NodeList> quorums() {
        return List.of(quorums);
    }
}
