package io.streamlift.client.core;

import io.streamlift.protocol.cluster.NodeList;
import java.util.HashMap;
import java.util.Map;

/** What has lately happened to the nodes, as far as it may explain a queue that {@link Shedding} would take for overload. */
final class Incidents {
    enum Excuse {
        NONE,
        /** Another node has just become slow, or some node has stalled for a moment. */
        SLOWDOWN,
        /** Another node has just been lost, or has returned. */
        FAILOVER,
        /** This node has. */
        OUTAGE
    }

    /** For this long after a node is lost or found, a queue is taken for the backlog of that. */
    private static final long OUTAGE_MILLIS = 30_000;

    /** The same after a slowdown, which leaves little backlog. */
    private static final long SLOWDOWN_MILLIS = 10_000;

    /** A node that answers again this soon, on the same connection, has only stalled. Overload itself can do that. */
    private static final long STALL_MILLIS = 3_000;

    private final Map<Integer, Long> lostMillis = new HashMap<>();
    private final Map<Integer, Long> foundMillis = new HashMap<>();
    private long latestLossMillis = Long.MIN_VALUE;
    private long returnedMillis = Long.MIN_VALUE;
    private long slowedMillis = Long.MIN_VALUE;
    private int slowedNode = NodeList.NOBODY;

    void lost(int node, long nowMillis) {
        lostMillis.put(node, nowMillis);
        latestLossMillis = nowMillis;
    }

    void found(int node, boolean onSameConnection, long nowMillis) {
        Long sinceMillis = lostMillis.remove(node);
        latestLossMillis = lostMillis.values().stream().reduce(Long.MIN_VALUE, Math::max);
        if (onSameConnection && sinceMillis != null && nowMillis - sinceMillis < STALL_MILLIS) {
            slowed(NodeList.NOBODY, nowMillis);
        } else {
            returnedMillis = nowMillis;
            foundMillis.put(node, nowMillis);
        }
    }

    /** The node's streams are about to move to the others. */
    void slowed(int node, long nowMillis) {
        slowedNode = node;
        slowedMillis = nowMillis;
    }

    Excuse excuseOf(int node, long nowMillis) {
        if (nowMillis < Math.max(latestLossMillis, returnedMillis) + OUTAGE_MILLIS) {
            boolean isOwn = lostMillis.containsKey(node)
                    || nowMillis < foundMillis.getOrDefault(node, Long.MIN_VALUE) + OUTAGE_MILLIS;
            return isOwn ? Excuse.OUTAGE : Excuse.FAILOVER;
        }
        return node != slowedNode && nowMillis < slowedMillis + SLOWDOWN_MILLIS ? Excuse.SLOWDOWN : Excuse.NONE;
    }
}
