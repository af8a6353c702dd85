package io.streamlift.storage.sealed;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.table.Entry;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The ids of one chunk. They are stored beside a large and recent chunk, as a short cut that a later merge leaves out.
 *
 * <pre>
 * value   the last event's time 8, the first's 8, ids
 * </pre>
 */
public record ChunkIds(long firstPosition, long firstTimeMillis, long[] halves) {
    /** A smaller chunk costs hardly more to read whole. */
    static final int WORTH_STORING_BYTES = 4096;

    private static final int TIMES_BYTES = 2 * Long.BYTES;

    /** Whether the stored value at this place is intact, and may still be asked for. */
    public static boolean isWorthKeeping(Entry entry, byte[] buffer, int at, long nowMillis) {
        return entry.length() >= TIMES_BYTES
                && entry.isIntact(buffer, at)
                && Bytes.getLong(buffer, at) >= nowMillis - Limits.ID_MEMORY_MILLIS;
    }

    static ChunkIds of(Chunk chunk) {
        EventBlock events = chunk.events();
        long[] halves = new long[2 * events.count()];
        for (int i = 0, offset = 0; i < halves.length; i += 2, offset = events.after(offset)) {
            halves[i] = events.idHigh(offset);
            halves[i + 1] = events.idLow(offset);
        }
        return new ChunkIds(chunk.firstPosition(), events.timeMillis(0), halves);
    }

    static byte[] encode(Chunk chunk) {
        EventBlock events = chunk.events();
        ByteBuffer value = ByteBuffer.allocate(TIMES_BYTES + 2 * Long.BYTES * events.count())
                .position(TIMES_BYTES);
        int last = 0;
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset)) {
            value.putLong(events.idHigh(offset)).putLong(events.idLow(offset));
            last = offset;
        }
        return value.putLong(0, events.timeMillis(last))
                .putLong(Long.BYTES, events.timeMillis(0))
                .array();
    }

    /** Null if they are damaged. */
    static @Nullable ChunkIds read(Entry entry) {
        byte[] value = entry.value();
        return value == null ? null : parse(entry.first(), entry.count(), value);
    }

    /** Null unless the value is the ids of that many events. */
    static @Nullable ChunkIds parse(long first, int count, byte[] value) {
        if (count <= 0 || value.length != TIMES_BYTES + 2L * Long.BYTES * count) {
            return null;
        }
        long[] halves = new long[2 * count];
        ByteBuffer.wrap(value).position(TIMES_BYTES).asLongBuffer().get(halves);
        return new ChunkIds(first, Bytes.getLong(value, Long.BYTES), halves);
    }
}
