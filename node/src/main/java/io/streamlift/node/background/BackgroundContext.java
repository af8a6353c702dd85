package io.streamlift.node.background;

import io.streamlift.node.clock.AgeClock;
import io.streamlift.node.outbox.FeedOutbox;
import io.streamlift.node.outbox.JournalWriter;
import io.streamlift.node.outbox.Peers;
import io.streamlift.node.outbox.RegistryClient;
import io.streamlift.node.pacing.Pacer;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.DiskPressure;
import io.streamlift.node.replica.LogReader;
import io.streamlift.node.replica.LoopContext;
import io.streamlift.node.replica.MoveBackoff;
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
import io.streamlift.storage.ShardStorage;

/** All that the work that no client waits for may use of the shard. */
public final class BackgroundContext extends LoopContext {
    final ShardStorage storage;
    final AgeClock clock;
    final Pacer pacer;
    final JournalWriter journal;
    final Peers peers;
    final RegistryClient registryClient;
    final ReplicaCache cache;
    final Sealer sealer;
    final Replicas replicas;
    final Rows rows;
    final FeedOutbox feedOutbox;
    final RetentionProposals proposals;
    final RecordRefresher records;
    final SoleMember soleMember;
    final DiskPressure disk;
    final TimeSearch.Starter timeSearch;
    final LogReader history;
    final MoveBackoff setbacks;

    private final ShardContext whole;

    public BackgroundContext(ShardContext whole) {
        super(whole);
        this.whole = whole;
        storage = whole.storage;
        clock = whole.clock;
        pacer = whole.pacer;
        journal = whole.journal;
        peers = whole.peers;
        registryClient = whole.registryClient;
        cache = whole.cache;
        sealer = whole.sealer;
        replicas = whole.replicas;
        rows = whole.rows;
        feedOutbox = whole.feedOutbox;
        proposals = whole.proposals;
        records = whole.records;
        soleMember = whole.soleMember;
        disk = whole.disk;
        timeSearch = whole.timeSearch;
        history = whole.history;
        setbacks = whole.setbacks;
    }

    void send(int node, Replica replica, StreamMessage.Body body) {
        whole.send(node, replica, body);
    }

    long birthOf(Replica replica, long position, long stampMillis) {
        return whole.birthOf(replica, position, stampMillis);
    }
}
