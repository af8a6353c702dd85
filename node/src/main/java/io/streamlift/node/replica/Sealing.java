package io.streamlift.node.replica;

import io.streamlift.node.log.Point;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.row.RowTable;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Seal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A seal that storage has yet to take. Until then the chunks in it cannot be read from storage, so the log keeps its own copy.
 * For a row that is the decoded state, which becomes the replica's if the row is unfolded meanwhile.
 */
final class Sealing {
    final ReplicaState state;
    final Seal seal;
    private final StreamLog log;
    private final Point sealed;

    /** What was sealed: one or the other. */
    @Nullable
    Replica replica;

    int row = RowTable.NONE;

    /** Takes the snapshot. */
    Sealing(ReplicaState state, WireWriter scratch, List<Chunk> fetched) {
        this.state = state;
        seal = state.seal(scratch, fetched);
        log = state.log();
        sealed = log.sealed();
    }

    void releaseLog() {
        log.release(sealed);
    }

    /** A seal is a copy, so the events are in memory twice. */
    long heldBytes() {
        long bytes = seal.state().length;
        for (Chunk chunk : seal.chunks()) {
            bytes += chunk.events().sizeBytes();
        }
        return 2 * bytes;
    }
}
