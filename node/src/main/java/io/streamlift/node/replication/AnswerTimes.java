package io.streamlift.node.replication;

import io.streamlift.protocol.cluster.NodeList;

/** How long nodes have lately taken to store something and say so. A time limit that ignored this would stop a slow cluster for good. */
public final class AnswerTimes {
    private AnswerTimes() {}

    /** The node may be this one. */
    public static long millisOf(ReplicationContext shard, int node) {
        return node == shard.self() ? shard.disk.writeMillis() : shard.peers.answerMillis(node);
    }

    /** That of the quickest majority, or 0 if no majority is alive. */
    public static long millisOfMajority(ReplicationContext shard, NodeList quorum) {
        long quickest = Long.MAX_VALUE;
        for (int i = 0; i < quorum.size(); i++) {
            long millis = millisOf(shard, quorum.get(i));
            if (millis < quickest
                    && quorum.majority(node -> shard.peers.isAlive(node) && millisOf(shard, node) <= millis)) {
                quickest = millis;
            }
        }
        return quickest == Long.MAX_VALUE ? 0 : quickest;
    }
}
