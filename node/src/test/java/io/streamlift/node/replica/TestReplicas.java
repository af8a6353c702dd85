package io.streamlift.node.replica;

import io.streamlift.node.log.Change;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;

/** Lets tests of other packages have a replica without a cache. */
public final class TestReplicas {
    private TestReplicas() {}

    public static Replica of(StreamName stream, StreamRecord record) {
        ReplicaState state = ReplicaState.of(stream, null);
        state.apply(new Change.Learn(record));
        return new Replica(state);
    }
}
