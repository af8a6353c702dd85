package io.streamlift.node.replication;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.replica.Replica;
import io.streamlift.protocol.cluster.NodeList;

/**
 * Whether this node may vote or acknowledge under a joint ballot. Its leader may leave the record, and then nobody asks
 * it what this disk forgot. So another member of the next quorum must be able to tell, and none may be shunned. If there
 * is no other, this node must know that it had not been promoted already when it booted.
 */
final class JointRule {
    private JointRule() {}

    /** Any plain ballot is allowed. If the answer is no for want of a fresh record, the registry is being asked. */
    static boolean admit(ReplicationContext shard, Replica replica, Ballot ballot) {
        if (!ballot.joint()) {
            return true;
        }
        NodeList next = replica.record().next();
        if (!replica.isRecordFresh() && next.equals(NodeList.of(shard.self()))) {
            shard.records.confirm(replica);
            return false;
        }
        return next.count(shard.peers::isFenced) == 0;
    }
}
