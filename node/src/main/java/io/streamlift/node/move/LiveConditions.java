package io.streamlift.node.move;

import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.Sealer;
import io.streamlift.node.replication.AnswerTimes;
import io.streamlift.protocol.cluster.NodeList;

/** The conditions of a replica's move on a running shard. */
record LiveConditions(MoveContext shard, Replica replica) implements MoveTiming.Conditions {
    @Override
    public long nowMillis() {
        return shard.nowMillis();
    }

    @Override
    public boolean isLong() {
        return replica.state().copyBytes() >= Sealer.LONG_BYTES;
    }

    @Override
    public int setbacks() {
        return shard.setbacks.count(replica.stream());
    }

    @Override
    public boolean isAvoided(int node) {
        return shard.setbacks.isAvoided(node);
    }

    @Override
    public long answerMillis(int node) {
        return AnswerTimes.millisOf(shard.replication, node);
    }

    @Override
    public long majorityAnswerMillis(NodeList nodes) {
        return AnswerTimes.millisOfMajority(shard.replication, nodes);
    }

    @Override
    public long flushWaitMillis() {
        return shard.journal.lastWaitMillis();
    }
}
