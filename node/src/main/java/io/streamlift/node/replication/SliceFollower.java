package io.streamlift.node.replication;

import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;

/** Takes the pieces of a log that the {@link Acceptor} admits: into the journal, or by the {@link Importer} past it. */
public final class SliceFollower {
    private final Acceptor acceptor;
    private final Importer importer;

    public SliceFollower(ReplicationContext shard, Acceptor acceptor) {
        this.acceptor = acceptor;
        this.importer = new Importer(shard, acceptor::follow, acceptor::askFrom);
    }

    public void follow(Replica replica, int from, StreamMessage.Replicate message) {
        if (acceptor.admits(replica, from, message)) {
            importer.take(replica, from, message);
        }
    }

    public void follow(Replica replica, int from, StreamMessage.History history) {
        if (acceptor.admits(replica, from, history.piece())) {
            importer.take(replica, from, history);
        }
    }
}
