package io.streamlift.node.move;

import io.streamlift.node.outbox.JournalWriter;
import io.streamlift.node.outbox.Peers;
import io.streamlift.node.outbox.RegistryClient;
import io.streamlift.node.pacing.Pacer;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.DiskPressure;
import io.streamlift.node.replica.LogReader;
import io.streamlift.node.replica.LoopContext;
import io.streamlift.node.replica.MoveBackoff;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.Replicas;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.replica.SoleMember;
import io.streamlift.node.replication.ReplicationContext;

/** All that a move may use of the shard. */
public final class MoveContext extends LoopContext {
    final Pacer pacer;
    final JournalWriter journal;
    final Peers peers;
    final RegistryClient registryClient;
    final Replicas replicas;
    final SoleMember soleMember;
    final DiskPressure disk;
    final LogReader history;
    final MoveBackoff setbacks;

    // For the packages that this one calls.
    final ReplicationContext replication;

    private final ShardContext whole;

    public MoveContext(ShardContext whole) {
        super(whole);
        this.whole = whole;
        pacer = whole.pacer;
        journal = whole.journal;
        peers = whole.peers;
        registryClient = whole.registryClient;
        replicas = whole.replicas;
        soleMember = whole.soleMember;
        disk = whole.disk;
        history = whole.history;
        setbacks = whole.setbacks;
        replication = new ReplicationContext(whole);
    }

    void send(int node, Replica replica, StreamMessage.Body body) {
        whole.send(node, replica, body);
    }
}
