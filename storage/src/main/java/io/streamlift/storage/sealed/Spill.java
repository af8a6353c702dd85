package io.streamlift.storage.sealed;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.RunWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Writes a closed buffer as a new run of each tree, a piece at a time, so that its caller can set the pace. */
public final class Spill {
    private final SealedStore store;
    private final SealBuffer buffer;
    private final Progress covers;
    private final long idsSinceMillis;

    private @Nullable Writing writing;

    Spill(SealedStore store, SealBuffer buffer, Progress covers, long nowMillis) {
        this.store = store;
        this.buffer = buffer;
        this.covers = covers;
        idsSinceMillis = nowMillis - Limits.ID_MEMORY_MILLIS;
    }

    public Progress covers() {
        return covers;
    }

    /** Writes about one piece. Returns true once all is durable, and the runs have taken the buffer's place. */
    public boolean step() {
        if (writing == null) {
            writing = new Writing();
        }
        for (long limit = writing.storedBytes() + store.sizes().pieceBytes(); writing.storedBytes() < limit; ) {
            if (!writing.writeNext()) {
                store.spilled(writing.states.finish(), writing.history.finish(), covers);
                return true;
            }
        }
        return false;
    }

    /** Roughly the share that has been written. */
    public double done() {
        return writing == null ? 0 : (double) writing.storedBytes() / Math.max(1, buffer.sizeBytes());
    }

    void finish() {
        for (boolean finished = false; !finished; ) {
            finished = step();
        }
    }

    /** Is made in the first step, since sorting is too slow for whoever closes the buffer. */
    private final class Writing {
        final Pending[] streams = buffer.sorted();
        final RunWriter states = new RunWriter(store.files(Tree.STATES), store.sizes(), 0);
        final RunWriter history = new RunWriter(store.files(Tree.HISTORY), store.sizes(), 0);
        private final Queue<Chunk> wantingIds = new ArrayDeque<>();
        private int nextStream;
        private byte[] name = {};
        private List<Chunk> chunks = List.of();
        private int nextChunk;

        long storedBytes() {
            return states.storedBytes() + history.storedBytes();
        }

        boolean writeNext() {
            if (nextChunk < chunks.size()) {
                writeChunk(chunks.get(nextChunk++));
            } else if (!wantingIds.isEmpty()) {
                Chunk chunk = wantingIds.remove();
                history.add(
                        name,
                        Kind.IDS,
                        false,
                        chunk.endPosition(),
                        chunk.events().count(),
                        ChunkIds.encode(chunk));
            } else if (nextStream < streams.length) {
                begin(streams[nextStream++]);
            } else {
                return false;
            }
            return true;
        }

        private void begin(Pending pending) {
            name = pending.stream().utf8();
            states.add(name, Kind.STATE, pending.unsettled(), 0, 0, pending.state());
            if (pending.cut() > 0) {
                history.add(name, Kind.CUT, true, pending.cut(), 0);
            }
            chunks = pending.chunks();
            nextChunk = 0;
        }

        private void writeChunk(Chunk chunk) {
            EventBlock events = chunk.events();
            history.add(name, Kind.CHUNK, false, chunk.endPosition(), events.count(), ChunkFormat.parts(chunk));
            if (events.sizeBytes() >= ChunkIds.WORTH_STORING_BYTES && events.lastTimeMillis() >= idsSinceMillis) {
                wantingIds.add(chunk);
            }
        }
    }
}
