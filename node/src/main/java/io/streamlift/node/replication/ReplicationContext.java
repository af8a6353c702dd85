package io.streamlift.node.replication;

import io.streamlift.node.dedup.DedupContext;
import io.streamlift.node.outbox.FeedOutbox;
import io.streamlift.node.outbox.JournalWriter;
import io.streamlift.node.outbox.Peers;
import io.streamlift.node.outbox.WitnessClient;
import io.streamlift.node.pacing.Pacer;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.DiskPressure;
import io.streamlift.node.replica.LogReader;
import io.streamlift.node.replica.LoopContext;
import io.streamlift.node.replica.RecordRefresher;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ReplicaCache;
import io.streamlift.node.replica.Replicas;
import io.streamlift.node.replica.Rows;
import io.streamlift.node.replica.Sealer;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.replica.SharedPieces;
import io.streamlift.node.replica.SoleMember;
import io.streamlift.storage.ShardStorage;

/** All that leading and following a log may use of the shard. */
public final class ReplicationContext extends LoopContext {
    final ShardStorage storage;
    final Pacer pacer;
    final JournalWriter journal;
    final Peers peers;
    final WitnessClient witnessClient;
    final ReplicaCache cache;
    final Sealer sealer;
    final Replicas replicas;
    final FeedOutbox feedOutbox;
    final Rows rows;
    final RecordRefresher records;
    final SoleMember soleMember;
    final DiskPressure disk;
    final LogReader history;
    final SharedPieces sharedPieces;

    // For the packages that this one calls.
    final DedupContext dedup;

    private final ShardContext whole;

    public ReplicationContext(ShardContext whole) {
        super(whole);
        this.whole = whole;
        storage = whole.storage;
        pacer = whole.pacer;
        journal = whole.journal;
        peers = whole.peers;
        witnessClient = whole.witnessClient;
        cache = whole.cache;
        sealer = whole.sealer;
        replicas = whole.replicas;
        feedOutbox = whole.feedOutbox;
        rows = whole.rows;
        records = whole.records;
        soleMember = whole.soleMember;
        disk = whole.disk;
        history = whole.history;
        sharedPieces = whole.sharedPieces;
        dedup = new DedupContext(whole);
    }

    long nextRound() {
        return whole.nextRound();
    }

    void send(int node, Replica replica, StreamMessage.Body body) {
        whole.send(node, replica, body);
    }
}
