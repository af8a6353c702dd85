package io.streamlift.storage.sealed;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Seal;
import io.streamlift.storage.kv.Batch;
import io.streamlift.storage.kv.Cursor;
import io.streamlift.storage.kv.KeyValueStore;
import io.streamlift.storage.sealed.HistoryFormat.ChunkIds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Turns seals into one atomic write. */
public final class SealBatch {
    /** Smaller chunks get no separate ids: they share a block with their neighbours, and cost no more to read whole. */
    private static final int SEPARATE_IDS_BYTES = 4096;

    /** A longer history is dropped as a range. Ranges slow down reads, so millions of short histories must not be. */
    private static final int DROP_BY_KEY_BYTES = 256 << 10;

    private static final byte[] NOTHING = {};

    private final KeyValueStore store;
    private final long idsSinceMillis;
    private final Batch batch = new Batch();
    private final Set<StreamName> givenChunks = new HashSet<>();
    private long droppedBytes;

    public SealBatch(KeyValueStore store, long nowMillis) {
        this.store = store;
        idsSinceMillis = nowMillis - Limits.ID_MEMORY_MILLIS;
    }

    public void add(Seal seal) {
        StreamName stream = seal.stream();
        if (seal.dropHistory()) {
            drop(stream);
        }
        for (Chunk chunk : seal.chunks()) {
            add(stream, chunk);
        }
        if (seal.truncateBelow() > 0) {
            byte[] from = HistoryFormat.endKey(stream, 0);
            byte[] to = HistoryFormat.endKey(stream, seal.truncateBelow() + 1);
            batch.deleteRange(Families.CHUNKS, from, to);
            batch.deleteRange(Families.IDS, from, to);
            droppedBytes += store.approximateBytes(Families.CHUNKS, from, to);
        }
        batch.put(Families.STATES, stream.utf8(), seal.state());
        if (seal.unsettled() && !seal.wasUnsettled()) {
            batch.put(Families.UNSETTLED, stream.utf8(), NOTHING);
        } else if (seal.wasUnsettled() && !seal.unsettled()) {
            batch.delete(Families.UNSETTLED, stream.utf8());
        }
    }

    /** Roughly how much history the seals delete. */
    public long droppedBytes() {
        return droppedBytes;
    }

    /** Writes the seals together with the progress they make, so that a crash keeps both or neither. */
    public void write(Progress progress) {
        progress.putInto(batch);
        store.write(batch);
    }

    private void add(StreamName stream, Chunk chunk) {
        check(chunk.events().count() > 0, "a chunk holds events", stream, chunk.firstPosition());
        givenChunks.add(stream);
        byte[] key = HistoryFormat.chunkKey(stream, chunk);
        batch.put(Families.CHUNKS, key, HistoryFormat.encodeChunk(key, chunk));
        if (chunk.events().sizeBytes() >= SEPARATE_IDS_BYTES && chunk.events().lastTimeMillis() >= idsSinceMillis) {
            byte[] idsKey = HistoryFormat.idsKeyOf(key);
            batch.put(Families.IDS, idsKey, HistoryFormat.encodeIds(idsKey, ChunkIds.of(chunk)));
        }
    }

    private void drop(StreamName stream) {
        byte[] from = HistoryFormat.endKey(stream, 0);
        byte[] to = HistoryFormat.keyAfter(stream);
        // A cursor would not see chunks that are still in this batch.
        if (givenChunks.remove(stream) || !dropByKey(stream, from, to)) {
            batch.deleteRange(Families.CHUNKS, from, to);
            batch.deleteRange(Families.IDS, from, to);
            droppedBytes += Math.max(DROP_BY_KEY_BYTES, store.approximateBytes(Families.CHUNKS, from, to));
        }
    }

    /** Deletes a short and intact history. For any other it does nothing, and returns false. */
    private boolean dropByKey(StreamName stream, byte[] from, byte[] to) {
        List<Batch.Delete> deletes = new ArrayList<>();
        long bytes = 0;
        try (Cursor cursor = store.forward(Families.CHUNKS, from, to)) {
            while (cursor.next()) {
                byte[] key = cursor.key();
                byte[] value = cursor.value();
                bytes += value.length;
                if (bytes > DROP_BY_KEY_BYTES || HistoryFormat.decodeChunk(stream, key, value) == null) {
                    return false;
                }
                deletes.add(new Batch.Delete(Families.CHUNKS, key));
                if (value.length >= SEPARATE_IDS_BYTES) {
                    deletes.add(new Batch.Delete(Families.IDS, HistoryFormat.idsKeyOf(key)));
                }
            }
        } catch (DamagedException e) {
            return false;
        }
        deletes.forEach(delete -> batch.delete(delete.family(), delete.key()));
        droppedBytes += bytes;
        return true;
    }
}
