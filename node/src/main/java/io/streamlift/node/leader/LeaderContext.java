package io.streamlift.node.leader;

import io.streamlift.node.clock.AgeClock;
import io.streamlift.node.clock.UpgradeDoubts;
import io.streamlift.node.dedup.DedupContext;
import io.streamlift.node.loop.LowPriorityQueue;
import io.streamlift.node.move.MoveContext;
import io.streamlift.node.outbox.RegistryClient;
import io.streamlift.node.outbox.WitnessClient;
import io.streamlift.node.pacing.NodeLoad;
import io.streamlift.node.replica.Folder;
import io.streamlift.node.replica.IdBudget;
import io.streamlift.node.replica.ReplicatingContext;
import io.streamlift.node.replica.RetentionProposals;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.replica.TimeSearch;
import io.streamlift.node.replication.ReplicationContext;
import io.streamlift.node.stats.SlotMeter;

/** All that a stream's leader may use of the shard. */
public final class LeaderContext extends ReplicatingContext {
    final IdBudget idBudget;
    final AgeClock clock;
    final UpgradeDoubts upgrade;
    final NodeLoad load;
    final LowPriorityQueue catchUpReads;
    final RegistryClient registryClient;
    final WitnessClient witnessClient;
    final Folder folder;
    final RetentionProposals proposals;
    final TimeSearch.Starter timeSearch;
    final SlotMeter meter;

    // For the packages that this one calls.
    final DedupContext dedup;
    final MoveContext move;
    final ReplicationContext replication;

    public LeaderContext(ShardContext whole) {
        super(whole);
        idBudget = whole.idBudget;
        clock = whole.clock;
        upgrade = whole.upgrade;
        load = whole.load;
        catchUpReads = whole.catchUpReads;
        registryClient = whole.registryClient;
        witnessClient = whole.witnessClient;
        folder = whole.folder;
        proposals = whole.proposals;
        timeSearch = whole.timeSearch;
        meter = whole.meter;
        dedup = new DedupContext(whole);
        move = new MoveContext(whole);
        replication = new ReplicationContext(whole);
    }
}
