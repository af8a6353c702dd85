package io.streamlift.node.replica;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.log.Growth;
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
 * A row has no log, so a replica that it is unfolded to meanwhile takes its {@link #state} from here.
 */
final class Sealing {
    private record Decoded(ReplicaState state, StreamLog log, Point sealed) {
        Decoded(ReplicaState state) {
            this(state, state.log(), state.log().sealed());
        }
    }

    final Seal seal;

    /** What was sealed: one or the other. */
    @Nullable
    Replica replica;

    int row = RowTable.NONE;

    private @Nullable Decoded decoded;

    /** What a spliced seal with chunks was made of. */
    private byte @Nullable [] formerState;

    private @Nullable Growth growth;

    /** Takes the snapshot. */
    Sealing(ReplicaState state, WireWriter scratch, List<Chunk> fetched) {
        seal = state.seal(scratch, fetched);
        decoded = new Decoded(state);
    }

    /** For a spliced seal of the row, which must still have its former state. */
    Sealing(Seal spliced, RowTable rows, int row, Growth growth) {
        seal = spliced;
        if (!spliced.chunks().isEmpty()) {
            formerState = rows.copyState(row);
            this.growth = growth;
        }
    }

    /** The state as of the seal, with the events of its chunks still in the log. */
    ReplicaState state() {
        if (decoded == null) {
            ReplicaState state = ReplicaState.of(seal.stream(), growth == null ? seal.state() : formerState);
            if (growth != null) {
                state.grow(growth);
                state.seal(new WireWriter(), List.of());
            }
            decoded = new Decoded(state);
        }
        return decoded.state();
    }

    void releaseLog() {
        requireNonNull(decoded).log().release(decoded.sealed());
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
