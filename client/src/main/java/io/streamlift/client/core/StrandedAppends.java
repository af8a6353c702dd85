package io.streamlift.client.core;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashMap;
import java.util.Map;

/**
 * Notices when a stream whose appends wait at one node is being served by another. A starved leader may have seconds of work
 * queued before it learns that it has been relieved, and would then only send the appends on. See journal/starved-leaders.md.
 */
final class StrandedAppends {
    /** Appends that have waited for less may yet be answered sooner than a second attempt. */
    static final long WAIT_MILLIS = 300;

    /** For the streams that had such appends at the last tick, the node that has stored one since, or nobody. */
    private Map<StreamName, Integer> servers = Map.of();

    private Map<StreamName, Integer> next = new HashMap<>();

    /** Notes that an append of the stream is stranded, and says whether another node has lately stored one. */
    boolean isServedElsewhere(StreamName stream, int strandedAt) {
        next.put(stream, NodeList.NOBODY);
        return serverOf(stream) != NodeList.NOBODY && serverOf(stream) != strandedAt;
    }

    int serverOf(StreamName stream) {
        return servers.getOrDefault(stream, NodeList.NOBODY);
    }

    void stored(StreamName stream, int node) {
        if (!servers.isEmpty()) {
            servers.replace(stream, node);
        }
    }

    /** Follows the ticks of all links. */
    void tick() {
        if (!servers.isEmpty() || !next.isEmpty()) {
            servers = next;
            next = new HashMap<>();
        }
    }
}
