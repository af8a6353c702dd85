package io.streamlift.node.recovery;

import io.streamlift.node.clock.AgeClock;
import io.streamlift.node.outbox.JournalWriter;
import io.streamlift.node.outbox.RegistryClient;
import io.streamlift.node.outbox.WitnessClient;
import io.streamlift.node.replica.DiskPressure;
import io.streamlift.node.replica.LogReader;
import io.streamlift.node.replica.LoopContext;
import io.streamlift.node.replica.ReplicaCache;
import io.streamlift.node.replica.Replicas;
import io.streamlift.node.replica.Sealer;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.storage.ShardStorage;

/** All that restores and forced recoveries may use of the shard. */
public final class RecoveryContext extends LoopContext {
    final ShardStorage storage;
    final AgeClock clock;
    final JournalWriter journal;
    final RegistryClient registryClient;
    final WitnessClient witnessClient;
    final ReplicaCache cache;
    final Sealer sealer;
    final Replicas replicas;
    final DiskPressure disk;
    final LogReader history;

    public RecoveryContext(ShardContext whole) {
        super(whole);
        storage = whole.storage;
        clock = whole.clock;
        journal = whole.journal;
        registryClient = whole.registryClient;
        witnessClient = whole.witnessClient;
        cache = whole.cache;
        sealer = whole.sealer;
        replicas = whole.replicas;
        disk = whole.disk;
        history = whole.history;
    }
}
