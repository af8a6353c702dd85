package io.streamlift.node.replica;

import io.streamlift.node.outbox.FeedOutbox;
import io.streamlift.node.outbox.JournalWriter;
import io.streamlift.node.outbox.Peers;
import io.streamlift.node.pacing.Pacer;
import io.streamlift.node.peer.StreamMessage;

/** What all the packages may use that change replicas and speak to peers about them. */
public abstract class ReplicatingContext extends LoopContext {
    public final Pacer pacer;
    public final JournalWriter journal;
    public final Peers peers;
    public final Replicas replicas;
    public final SoleMember soleMember;
    public final DiskPressure disk;
    public final LogReader history;
    public final ReplicaCache cache;
    public final Sealer sealer;
    public final FeedOutbox feedOutbox;
    public final Rows rows;
    public final RecordRefresher records;

    protected ReplicatingContext(ShardContext whole) {
        super(whole);
        pacer = whole.pacer;
        journal = whole.journal;
        peers = whole.peers;
        replicas = whole.replicas;
        soleMember = whole.soleMember;
        disk = whole.disk;
        history = whole.history;
        cache = whole.cache;
        sealer = whole.sealer;
        feedOutbox = whole.feedOutbox;
        rows = whole.rows;
        records = whole.records;
    }

    /** See {@link ShardContext#nextRound}. */
    public final long nextRound() {
        return whole.nextRound();
    }

    public final void send(int node, Replica replica, StreamMessage.Body body) {
        whole.send(node, replica, body);
    }
}
