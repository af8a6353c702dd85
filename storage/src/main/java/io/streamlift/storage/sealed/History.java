package io.streamlift.storage.sealed;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.SealedIds;
import io.streamlift.storage.kv.Cursor;
import io.streamlift.storage.kv.KeyValueStore;
import io.streamlift.storage.sealed.HistoryFormat.ChunkIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads chunks and ids. Damage here is never fatal: a read stops short of it, and the node fetches the range again.
 *
 * <p>Mending leaves chunks that overlap. A list never mixes them: it ends where no intact chunk joins it exactly, and
 * the next read starts with whichever intact chunk holds the next position.
 */
public final class History {
    private static final Logger LOG = LoggerFactory.getLogger(History.class);

    /** A chunk that mends a hole sorts after the chunks it spans, so a search looks past at most this much. */
    private static final int SEARCH_BYTES = 2 * Limits.MAX_APPEND_BYTES;

    private static final int IDS_FROM_CHUNKS_BYTES = 16 << 10;

    private final KeyValueStore store;

    public History(KeyValueStore store) {
        this.store = store;
    }

    /** As {@link ShardStorage#readHistory}. */
    public List<Chunk> read(StreamName stream, long from, long toExclusive, boolean backward, int maxBytes) {
        List<Chunk> chunks = new ArrayList<>();
        if (from >= toExclusive) {
            return chunks;
        }
        try {
            readUp(stream, backward ? toExclusive - 1 : from, toExclusive, maxBytes, chunks);
            if (backward && !chunks.isEmpty()) {
                readDown(stream, from, maxBytes, chunks);
            }
        } catch (DamagedException e) {
            LOG.warn("The history of {} is damaged: {}", stream, e.getMessage());
        }
        if (backward) {
            Collections.reverse(chunks);
        }
        return chunks;
    }

    /** As {@link ShardStorage#readIds}. Stored ids only save work: where they are missing, the chunks have them too. */
    public @Nullable SealedIds readIds(StreamName stream, long toExclusive, long sinceMillis) {
        List<ChunkIds> newestFirst = new ArrayList<>();
        long first = toExclusive;
        boolean farEnough = false;
        while (first > 0 && !farEnough) {
            List<ChunkIds> earlier = idsBefore(stream, first);
            if (earlier.isEmpty()) {
                return null;
            }
            newestFirst.addAll(earlier.reversed());
            first = earlier.getFirst().firstPosition();
            farEnough = earlier.getFirst().firstTimeMillis() < sinceMillis;
        }
        long[] halves = new long[Math.toIntExact(2 * (toExclusive - first))];
        for (ChunkIds ids : newestFirst) {
            int offset = (int) (2 * (ids.firstPosition() - first));
            System.arraycopy(ids.halves(), 0, halves, offset, Math.min(ids.halves().length, halves.length - offset));
        }
        return new SealedIds(first, halves);
    }

    private void readUp(StreamName stream, long from, long toExclusive, int maxBytes, List<Chunk> chunks) {
        byte[] start = HistoryFormat.endKey(stream, from + 1);
        try (Cursor cursor = store.forward(Families.CHUNKS, start, HistoryFormat.keyAfter(stream))) {
            long wanted = from;
            long taken = 0;
            long skipped = 0;
            while (skipped < SEARCH_BYTES && cursor.next()) {
                byte[] value = cursor.value();
                Chunk chunk = HistoryFormat.decodeChunk(stream, cursor.key(), value);
                if (chunk == null || chunk.firstPosition() > wanted || chunk.endPosition() <= wanted) {
                    skipped += value.length;
                    continue;
                }
                if (chunk.firstPosition() < wanted && !chunks.isEmpty()) {
                    return;
                }
                chunks.add(chunk);
                wanted = chunk.endPosition();
                taken += chunk.events().sizeBytes();
                if (wanted >= toExclusive || taken >= maxBytes) {
                    return;
                }
            }
        }
    }

    /**
     * Continues downward from the one chunk that is in the list. It seeks each chunk instead of stepping back: on keys
     * that damage has put out of order, RocksDB's step back can loop until memory runs out.
     */
    private void readDown(StreamName stream, long from, int maxBytes, List<Chunk> chunks) {
        long taken = chunks.getFirst().events().sizeBytes();
        while (chunks.getLast().firstPosition() > from && taken < maxBytes) {
            Chunk chunk = endingAt(stream, chunks.getLast().firstPosition());
            if (chunk == null) {
                return;
            }
            chunks.add(chunk);
            taken += chunk.events().sizeBytes();
        }
    }

    private @Nullable Chunk endingAt(StreamName stream, long end) {
        byte[] start = HistoryFormat.endKey(stream, end);
        try (Cursor cursor = store.forward(Families.CHUNKS, start, HistoryFormat.endKey(stream, end + 1))) {
            while (cursor.next()) {
                Chunk chunk = HistoryFormat.decodeChunk(stream, cursor.key(), cursor.value());
                if (chunk != null && chunk.endPosition() == end) {
                    return chunk;
                }
            }
            return null;
        }
    }

    /** The ids of one or more consecutive chunks, oldest first, of which the last holds the event before the end. */
    private List<ChunkIds> idsBefore(StreamName stream, long end) {
        byte[] key = HistoryFormat.endKey(stream, end);
        try {
            byte[] value = store.get(Families.IDS, key);
            ChunkIds stored = value == null ? null : HistoryFormat.decodeIds(key, end, value);
            if (stored != null) {
                return List.of(stored);
            }
        } catch (DamagedException e) {
            LOG.warn("The recent ids of {} are damaged, so its events are read instead: {}", stream, e.getMessage());
        }
        return read(stream, 0, end, true, IDS_FROM_CHUNKS_BYTES).stream()
                .map(ChunkIds::of)
                .toList();
    }
}
