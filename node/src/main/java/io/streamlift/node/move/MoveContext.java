package io.streamlift.node.move;

import io.streamlift.node.outbox.RegistryClient;
import io.streamlift.node.replica.MoveBackoff;
import io.streamlift.node.replica.ReplicatingContext;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.replication.ReplicationContext;

/** All that a move may use of the shard. */
public final class MoveContext extends ReplicatingContext {
    final RegistryClient registryClient;
    final MoveBackoff setbacks;

    // For the packages that this one calls.
    final ReplicationContext replication;

    public MoveContext(ShardContext whole) {
        super(whole);
        registryClient = whole.registryClient;
        setbacks = whole.setbacks;
        replication = new ReplicationContext(whole);
    }
}
