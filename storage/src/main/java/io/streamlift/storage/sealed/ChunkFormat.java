package io.streamlift.storage.sealed;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.table.BlockCache;
import io.streamlift.storage.table.Entry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The value of a chunk: the label's length 4, the label, the events. */
public final class ChunkFormat {
    private ChunkFormat() {}

    static int length(Chunk chunk) {
        return Integer.BYTES + chunk.label().length + chunk.events().sizeBytes();
    }

    static void put(Chunk chunk, ByteBuffer out) {
        out.putInt(chunk.label().length).put(chunk.label()).put(chunk.events().bytes());
    }

    /** The same bytes, without copying them. */
    public static byte[][] parts(Chunk chunk) {
        byte[] length = new byte[Integer.BYTES];
        Bytes.putInt(length, 0, chunk.label().length);
        return new byte[][] {length, chunk.label(), chunk.events().bytes()};
    }

    /** The entry's chunk, or null if it is damaged. */
    public static @Nullable Chunk read(Entry entry) {
        byte[] value = entry.valueIfReadable();
        return value == null ? null : parse(entry.first(), entry.end(), value, 0, value.length);
    }

    /** The entry's chunk, from its extent at a place in a buffer, or null if it is damaged. */
    static @Nullable Chunk decode(Entry entry, byte[] buffer, int at, BlockCache blocks) {
        BlockCache.Value value = entry.isIntact(buffer, at) ? blocks.valueOf(entry, buffer, at) : null;
        return value == null ? null : parse(entry.first(), entry.end(), value.bytes(), value.at(), entry.length());
    }

    /** Null unless the bytes are a chunk with those positions. */
    static @Nullable Chunk parse(long first, long end, byte[] buffer, int at, int length) {
        Chunk chunk = parse(first, buffer, at, length);
        return chunk != null && chunk.endPosition() == end ? chunk : null;
    }

    /** The same, for any number of events. */
    static @Nullable Chunk parse(long first, byte[] buffer, int at, int length) {
        int labelLength = length < Integer.BYTES ? -1 : Bytes.getInt(buffer, at);
        if (labelLength < 0 || labelLength >= length - Integer.BYTES) {
            return null;
        }
        int eventsAt = at + Integer.BYTES + labelLength;
        try {
            EventBlock events = EventBlock.decode(Arrays.copyOfRange(buffer, eventsAt, at + length));
            return new Chunk(first, Arrays.copyOfRange(buffer, at + Integer.BYTES, eventsAt), events);
        } catch (MalformedException e) {
            return null;
        }
    }
}
