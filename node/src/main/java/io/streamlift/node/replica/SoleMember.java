package io.streamlift.node.replica;

import io.streamlift.node.log.Ballot;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;

/** The rules for a node that is a stream's whole quorum, where no other replica can notice what its disk forgets. */
public final class SoleMember {
    private final ShardContext shard;

    SoleMember(ShardContext shard) {
        this.shard = shard;
    }

    public boolean isAllOf(NodeList quorum) {
        return quorum.size() == 1 && quorum.get(0) == shard.self();
    }

    /**
     * Whether what this node says under the ballot may come to rest on its disk alone, with no peer bound to compare. It is
     * the whole quorum, or is to be and may be already.
     */
    public boolean standsAlone(StreamRecord record, Ballot ballot) {
        return isAllOf(record.quorum()) || (ballot.joint() && isAllOf(record.next()));
    }

    /**
     * Whether this node is a lone owner that crashed in mid-move, and whose sync nodes may hold events that its disk has
     * forgotten. Nothing may end the plan until it has asked them.
     */
    public boolean mustAskSyncNodes(Replica replica) {
        StreamRecord record = replica.record();
        return record.isMoving()
                && record.quorum().equals(NodeList.of(shard.self()))
                && !replica.isRecordFresh()
                && !shard.membership.requiredPeers(replica.state()).isEmpty();
    }
}
