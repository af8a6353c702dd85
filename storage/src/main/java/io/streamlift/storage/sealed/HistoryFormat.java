package io.streamlift.storage.sealed;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.storage.Chunk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keys and values of chunks and of their ids.
 *
 * <pre>
 * chunk   name, 0, end 8, first 8   ->   label, events, CRC 4
 * ids     name, 0, end 8            ->   first time 8, ids, CRC 4
 * </pre>
 *
 * <p>The end comes first so that one seek finds the chunk that holds a position. Each CRC covers the key as well, so
 * bytes that stray under another name or position are not believed. Decoders give null for anything damaged.
 */
final class HistoryFormat {
    private static final int ID_BYTES = 2 * Long.BYTES;

    /** The ids of one chunk. */
    record ChunkIds(long firstPosition, long firstTimeMillis, long[] halves) {
        static ChunkIds of(Chunk chunk) {
            EventBlock events = chunk.events();
            long[] halves = new long[2 * events.count()];
            for (int i = 0, offset = 0; i < halves.length; i += 2, offset = events.after(offset)) {
                halves[i] = events.idHigh(offset);
                halves[i + 1] = events.idLow(offset);
            }
            return new ChunkIds(chunk.firstPosition(), events.timeMillis(0), halves);
        }
    }

    private HistoryFormat() {}

    /** The key of the ids that end here. It also sorts just before the keys of the chunks that end here. */
    static byte[] endKey(StreamName stream, long end) {
        byte[] key = Arrays.copyOf(stream.utf8(), stream.utf8().length + 1 + Long.BYTES);
        Bytes.putLong(key, key.length - Long.BYTES, end);
        return key;
    }

    /** Sorts after all of the stream's keys, and before any other stream's that follow. */
    static byte[] keyAfter(StreamName stream) {
        byte[] key = Arrays.copyOf(stream.utf8(), stream.utf8().length + 1);
        key[key.length - 1] = 1;
        return key;
    }

    static byte[] chunkKey(StreamName stream, Chunk chunk) {
        byte[] key = Arrays.copyOf(stream.utf8(), stream.utf8().length + 1 + 2 * Long.BYTES);
        Bytes.putLong(key, key.length - 2 * Long.BYTES, chunk.endPosition());
        Bytes.putLong(key, key.length - Long.BYTES, chunk.firstPosition());
        return key;
    }

    static byte[] idsKeyOf(byte[] chunkKey) {
        return Arrays.copyOf(chunkKey, Math.max(0, chunkKey.length - Long.BYTES));
    }

    static byte[] encodeChunk(byte[] key, Chunk chunk) {
        byte[] label = chunk.label();
        byte[] events = chunk.events().bytes();
        byte[] value = new byte[Integer.BYTES + label.length + events.length + Integer.BYTES];
        ByteBuffer.wrap(value).putInt(label.length).put(label).put(events);
        return withCrc(key, value);
    }

    static @Nullable Chunk decodeChunk(StreamName stream, byte[] key, byte[] value) {
        if (key.length < 2 * Long.BYTES || value.length < 2 * Integer.BYTES || !isIntact(key, value)) {
            return null;
        }
        int labelLength = Bytes.getInt(value, 0);
        if (labelLength < 0 || labelLength >= value.length - 2 * Integer.BYTES) {
            return null;
        }
        int events = Integer.BYTES + labelLength;
        try {
            Chunk chunk = new Chunk(
                    Bytes.getLong(key, key.length - Long.BYTES),
                    Arrays.copyOfRange(value, Integer.BYTES, events),
                    EventBlock.decode(Arrays.copyOfRange(value, events, value.length - Integer.BYTES)));
            return Arrays.equals(key, chunkKey(stream, chunk)) ? chunk : null;
        } catch (MalformedException e) {
            return null;
        }
    }

    static byte[] encodeIds(byte[] key, ChunkIds ids) {
        byte[] value = new byte[Long.BYTES + ids.halves().length * Long.BYTES + Integer.BYTES];
        ByteBuffer.wrap(value).asLongBuffer().put(ids.firstTimeMillis()).put(ids.halves());
        return withCrc(key, value);
    }

    static @Nullable ChunkIds decodeIds(byte[] key, long end, byte[] value) {
        int idBytes = value.length - Long.BYTES - Integer.BYTES;
        if (idBytes <= 0 || idBytes % ID_BYTES != 0 || idBytes / ID_BYTES > end || !isIntact(key, value)) {
            return null;
        }
        long[] halves = new long[idBytes / Long.BYTES];
        ByteBuffer.wrap(value, Long.BYTES, idBytes).asLongBuffer().get(halves);
        return new ChunkIds(end - idBytes / ID_BYTES, Bytes.getLong(value, 0), halves);
    }

    /** Fills the last four bytes of the value. */
    static byte[] withCrc(byte[] key, byte[] value) {
        Bytes.putInt(value, value.length - Integer.BYTES, crc(key, value));
        return value;
    }

    private static boolean isIntact(byte[] key, byte[] value) {
        return Bytes.getInt(value, value.length - Integer.BYTES) == crc(key, value);
    }

    private static int crc(byte[] key, byte[] value) {
        CRC32C crc = new CRC32C();
        crc.update(key);
        crc.update(value, 0, value.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
