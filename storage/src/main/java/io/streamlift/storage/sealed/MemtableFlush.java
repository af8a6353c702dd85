package io.streamlift.storage.sealed;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.CompressedBlock;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.RangeTombstone;
import io.streamlift.storage.table.RunWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Writes a closed buffer as a new run of each tree, a piece at a time, so that its caller can set the pace. */
public final class MemtableFlush {
    private static final int WARMED_STREAMS = 64;

    private final SealedStore store;
    private final Memtable buffer;
    private final Progress covers;
    private final long idsSinceMillis;

    private @Nullable Writing writing;

    MemtableFlush(SealedStore store, Memtable buffer, Progress covers, long nowMillis) {
        this.store = store;
        this.buffer = buffer;
        this.covers = covers;
        idsSinceMillis = nowMillis - Limits.ID_MEMORY_MILLIS;
    }

    public Progress covers() {
        return covers;
    }

    /** Writes about one piece. Returns true once all is durable, and the runs have taken the buffer's place. */
    public boolean step(DoubleSupplier urgency) {
        if (writing == null) {
            writing = new Writing();
        }
        writing.states.setUrgency(urgency);
        writing.history.setUrgency(urgency);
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
        return writing == null
                ? 0
                : (double) (writing.states.addedBytes() + writing.history.addedBytes())
                        / Math.max(1, buffer.sizeBytes());
    }

    void finish() {
        for (boolean finished = false; !finished; ) {
            finished = step(() -> 1);
        }
    }

    private record Tombstones(RangeTombstone cut, Collection<Long> positions) {}

    /** Is made in the first step, since sorting is too slow for whoever closes the buffer. */
    private final class Writing {
        final int[] streams = buffer.sorted();
        final RunWriter states = store.newRun(Tree.STATES, 0);
        final RunWriter history = store.newRun(Tree.HISTORY, 0);
        private final Queue<Chunk> wantingIds = new ArrayDeque<>();

        /** What is written after all the streams, under the names of {@link Erasures}. */
        private final NavigableMap<byte[], Tombstones> tombstones = new TreeMap<>(Arrays::compareUnsigned);

        /** Only a spill adds any, so this holds throughout. */
        private final boolean runsHaveTombstones =
                store.runs(Tree.HISTORY).stream().anyMatch(Erasures::isAnyIn);

        private int nextStream;
        private byte[] name = {};
        private List<Place.Buffered> chunks = List.of();
        private int nextChunk;
        private boolean hasOwnTable;

        long storedBytes() {
            return states.storedBytes() + history.storedBytes();
        }

        boolean writeNext() {
            if (nextChunk < chunks.size()) {
                writeChunks();
                if (hasOwnTable && nextChunk == chunks.size()) {
                    history.endTable();
                }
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
                if (nextStream % WARMED_STREAMS == 0) {
                    buffer.warm(streams, nextStream, WARMED_STREAMS);
                }
                begin(streams[nextStream++]);
            } else if (!tombstones.isEmpty()) {
                var next = tombstones.pollFirstEntry();
                next.getValue().cut().writeTo(history, next.getKey());
                next.getValue()
                        .positions()
                        .forEach(position -> history.add(next.getKey(), Kind.CHUNK, false, position + 1, 1));
            } else {
                return false;
            }
            return true;
        }

        private void begin(int stream) {
            name = buffer.name(stream);
            Memtable.Latest latest = buffer.latest(stream);
            states.add(name, Kind.STATE, latest.unsettled(), 0, 0, latest.bytes(), latest.at(), latest.sizeBytes());
            Memtable.Added added = buffer.added(stream);
            added.cut().writeTo(history, name);
            boolean hasOlderTombstones = runsHaveTombstones
                    && store.read(
                            layers -> !Erasures.runsOf(layers.history(), name).isEmpty());
            Collection<Long> positions = buffer.erased(name);
            noteTombstones(hasOlderTombstones ? added.cut() : RangeTombstone.NONE, positions);
            chunks = hasOlderTombstones || !positions.isEmpty() ? masked(added.chunks()) : added.chunks();
            nextChunk = 0;
            long bytes = 0;
            for (Place chunk : chunks) {
                bytes += chunk.sizeBytes();
            }
            hasOwnTable = bytes >= store.sizes().ownTableBytes();
            if (hasOwnTable) {
                history.endTable();
            }
        }

        private void noteTombstones(RangeTombstone cutOfOlder, Collection<Long> positions) {
            if (!cutOfOlder.equals(RangeTombstone.NONE) || !positions.isEmpty()) {
                tombstones.put(Erasures.nameOf(name), new Tombstones(cutOfOlder, positions));
            }
        }

        /** P11: a chunk may come from a peer that had yet to learn of an erasure. A later buffer's tombstones are not durable, and do not count. */
        private List<Place.Buffered> masked(List<Place.Buffered> added) {
            return added.isEmpty()
                    ? added
                    : store.read(layers -> Erasures.maskBuffered(
                            new Layers(List.of(buffer), layers.states(), layers.history()),
                            StreamName.decode(name),
                            added));
        }

        /** Writes the next chunk, or the block that it came in. */
        private void writeChunks() {
            Place.Buffered next = chunks.get(nextChunk);
            CompressedBlock block = next instanceof Place.Whole
                    ? CompressedBlock.startingAt(chunks, nextChunk, Place.Buffered::chunk)
                    : null;
            if (block != null) {
                history.add(name, block, ChunkFormat::length);
                block.chunks().forEach(this::noteIds);
                nextChunk += block.chunks().size();
                return;
            }
            next.writeTo(history, name);
            if (next instanceof Place.Whole(var large)) {
                noteIds(large);
            }
            nextChunk++;
        }

        private void noteIds(Chunk chunk) {
            if (chunk.events().sizeBytes() >= ChunkIds.WORTH_STORING_BYTES
                    && chunk.events().latestTimeMillis() >= idsSinceMillis) {
                wantingIds.add(chunk);
            }
        }
    }
}
