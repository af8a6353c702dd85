package io.streamlift.node.replica;

import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.StreamLog;

/**
 * Seals and evicts a replica as soon as a move is done with it, unless its stream is in use. Nearly all of a wave's streams are
 * idle. Kept, they would each be copied into a row and out again, grow the heap, and push out the rows that clients need.
 */
final class ColdReplicas {
    /** A stream with no event for this long is taken for idle. If that is wrong, its next request loads it. */
    private static final long IDLE_MILLIS = 20_000;

    private ColdReplicas() {}

    /** Says whether the replica has gone, or will be offered again once it is sealed. */
    static boolean release(ShardContext shard, Replica replica) {
        if (!replica.usedByMove || !isAtRest(shard, replica)) {
            return false;
        }
        if (shard.host.wallMillis() - lastEventMillis(replica.log()) < IDLE_MILLIS) {
            replica.usedByMove = false;
            return false;
        }
        if (replica.isDirty()) {
            shard.sealer.sealEarly(replica);
        } else {
            shard.cache.evict(replica);
        }
        return true;
    }

    private static boolean isAtRest(ShardContext shard, Replica replica) {
        ReplicaState state = replica.state();
        return replica.role() == null
                && !state.isUnsettled()
                && (state.log().last().ballot().equals(state.promised())
                        || !state.record().lists(shard.self()))
                && replica.isAllInItsState()
                && shard.journal.isDurable(replica.lastBatch);
    }

    private static long lastEventMillis(StreamLog log) {
        long end = log.last().position();
        return end > log.memoryStart() ? log.events(end - 1, end, false, 1).latestTimeMillis() : log.sealedTimeMillis();
    }
}
