package io.streamlift.node.replication;

import io.streamlift.node.dedup.DedupContext;
import io.streamlift.node.outbox.WitnessClient;
import io.streamlift.node.replica.ReplicatingContext;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.replica.SharedPieces;
import io.streamlift.storage.ShardStorage;

/** All that leading and following a log may use of the shard. */
public final class ReplicationContext extends ReplicatingContext {
    final ShardStorage storage;
    final WitnessClient witnessClient;
    final SharedPieces sharedPieces;

    // For the packages that this one calls.
    final DedupContext dedup;

    public ReplicationContext(ShardContext whole) {
        super(whole);
        storage = whole.storage;
        witnessClient = whole.witnessClient;
        sharedPieces = whole.sharedPieces;
        dedup = new DedupContext(whole);
    }
}
