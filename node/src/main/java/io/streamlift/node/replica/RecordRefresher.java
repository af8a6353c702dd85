package io.streamlift.node.replica;

import io.streamlift.protocol.stream.StreamName;

/** Brings a replica's record up to date from the registry, with no request waiting for it. */
public final class RecordRefresher {
    private final ShardContext shard;

    RecordRefresher(ShardContext shard) {
        this.shard = shard;
    }

    /** Asks the registry for the stream's record, and takes it if it is newer. */
    public void refresh(StreamName stream) {
        if (!shard.registryClient.isOverloaded()) {
            shard.registryClient.lookUp(stream, record -> shard.replicas.learn(stream, record));
        }
    }

    /** Asks the registry, unless it is being asked already, whether the replica's record is the present one. */
    public void confirm(Replica replica) {
        if (!replica.confirmingRecord && !shard.registryClient.isOverloaded()) {
            replica.confirmingRecord = true;
            shard.registryClient.lookUpFresh(replica.stream(), record -> {
                replica.confirmingRecord = false;
                replica.recordIsFresh |= replica.record().equals(record);
                shard.replicas.learn(replica.stream(), record);
            });
        }
    }
}
