package io.streamlift.node.move;

import io.streamlift.protocol.cluster.NodeList;

/**
 * Puts off the promotion of new members that answer late under a joint ballot. An idle node does not know that its disk is slow,
 * and one late answer may be chance. So they take the stream's appends for a while, until they are prompt or say that they are slow.
 */
final class Probation {
    /** Beyond what this node's own flushes take. */
    private static final long LATE_MILLIS = 80;

    /** This long without a late answer ends it. */
    private static final long PROMPT_MILLIS = 500;

    /** Long enough for a node to find itself slow. One that does not is only far away. */
    private static final long LONGEST_MILLIS = 3_000;

    private final MoveContext shard;
    private NodeList late = NodeList.EMPTY;
    private long lateAtMillis;

    Probation(MoveContext shard) {
        this.shard = shard;
    }

    void answered(int node, long waitedMillis) {
        if (waitedMillis > LATE_MILLIS + 2 * shard.journal.lastWaitMillis() && !shard.setbacks.isAvoided(node)) {
            late = late.union(NodeList.of(node));
            lateAtMillis = shard.nowMillis();
        }
    }

    boolean isPending(long jointMillis) {
        return !late.isEmpty() && shard.nowMillis() - lateAtMillis < PROMPT_MILLIS && jointMillis < LONGEST_MILLIS;
    }

    boolean hasFailed(int node) {
        return late.contains(node) && shard.peers.health.isSlow(node);
    }
}
