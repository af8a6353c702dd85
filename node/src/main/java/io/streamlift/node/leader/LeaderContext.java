package io.streamlift.node.leader;

import io.streamlift.node.clock.AgeClock;
import io.streamlift.node.clock.UpgradeDoubts;
import io.streamlift.node.dedup.DedupContext;
import io.streamlift.node.loop.LowPriorityQueue;
import io.streamlift.node.move.MoveContext;
import io.streamlift.node.outbox.FeedOutbox;
import io.streamlift.node.outbox.JournalWriter;
import io.streamlift.node.outbox.Peers;
import io.streamlift.node.outbox.RegistryClient;
import io.streamlift.node.outbox.WitnessClient;
import io.streamlift.node.pacing.NodeLoad;
import io.streamlift.node.pacing.Pacer;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.DiskPressure;
import io.streamlift.node.replica.Folder;
import io.streamlift.node.replica.IdBudget;
import io.streamlift.node.replica.LogReader;
import io.streamlift.node.replica.LoopContext;
import io.streamlift.node.replica.RecordRefresher;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ReplicaCache;
import io.streamlift.node.replica.Replicas;
import io.streamlift.node.replica.RetentionProposals;
import io.streamlift.node.replica.Rows;
import io.streamlift.node.replica.Sealer;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.replica.SoleMember;
import io.streamlift.node.replica.TimeSearch;
import io.streamlift.node.replication.ReplicationContext;
import io.streamlift.node.stats.SlotMeter;
import io.streamlift.protocol.stream.EventBlock;

/** All that a stream's leader may use of the shard. */
public final class LeaderContext extends LoopContext {
    final IdBudget idBudget;
    final AgeClock clock;
    final UpgradeDoubts upgrade;
    final NodeLoad load;
    final LowPriorityQueue catchUpReads;
    final Pacer pacer;
    final JournalWriter journal;
    final Peers peers;
    final RegistryClient registryClient;
    final WitnessClient witnessClient;
    final ReplicaCache cache;
    final Sealer sealer;
    final Replicas replicas;
    final FeedOutbox feedOutbox;
    final Rows rows;
    final Folder folder;
    final RetentionProposals proposals;
    final RecordRefresher records;
    final SoleMember soleMember;
    final DiskPressure disk;
    final TimeSearch.Starter timeSearch;
    final LogReader history;
    final SlotMeter meter;

    // For the packages that this one calls.
    final DedupContext dedup;
    final MoveContext move;
    final ReplicationContext replication;

    private final ShardContext whole;

    public LeaderContext(ShardContext whole) {
        super(whole);
        this.whole = whole;
        idBudget = whole.idBudget;
        clock = whole.clock;
        upgrade = whole.upgrade;
        load = whole.load;
        catchUpReads = whole.catchUpReads;
        pacer = whole.pacer;
        journal = whole.journal;
        peers = whole.peers;
        registryClient = whole.registryClient;
        witnessClient = whole.witnessClient;
        cache = whole.cache;
        sealer = whole.sealer;
        replicas = whole.replicas;
        feedOutbox = whole.feedOutbox;
        rows = whole.rows;
        folder = whole.folder;
        proposals = whole.proposals;
        records = whole.records;
        soleMember = whole.soleMember;
        disk = whole.disk;
        timeSearch = whole.timeSearch;
        history = whole.history;
        meter = whole.meter;
        dedup = new DedupContext(whole);
        move = new MoveContext(whole);
        replication = new ReplicationContext(whole);
    }

    long nextRound() {
        return whole.nextRound();
    }

    void send(int node, Replica replica, StreamMessage.Body body) {
        whole.send(node, replica, body);
    }

    long birthOf(Replica replica, long position, EventBlock events, int offset) {
        return whole.birthOf(replica, position, events, offset);
    }
}
