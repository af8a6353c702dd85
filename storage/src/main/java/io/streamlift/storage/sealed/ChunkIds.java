package io.streamlift.storage.sealed;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.SealedIds;
import io.streamlift.storage.table.Entry;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of one chunk's ids. They lie beside a large and recent chunk, as a short cut that a later merge leaves out.
 *
 * <pre>
 * value   the latest time of an event 8, the first event's time 8, each id 16, for each event whether it is continued 1
 * </pre>
 */
public final class ChunkIds {
    /** A smaller chunk costs hardly more to read whole. */
    static final int WORTH_STORING_BYTES = 4096;

    private static final int TIMES_BYTES = 2 * Long.BYTES;
    private static final int ID_BYTES = 2 * Long.BYTES;

    private ChunkIds() {}

    /** Whether the stored value at this place, which is intact, may still be asked for. */
    public static boolean isWorthKeeping(Entry entry, byte[] buffer, int at, long nowMillis) {
        return !entry.isCompressed()
                && entry.length() >= TIMES_BYTES
                && Bytes.getLong(buffer, at) >= nowMillis - Limits.ID_MEMORY_MILLIS;
    }

    static SealedIds of(Chunk chunk) {
        return SealedIds.of(chunk.firstPosition(), chunk.events());
    }

    static byte[] encode(Chunk chunk) {
        SealedIds ids = of(chunk);
        ByteBuffer value = ByteBuffer.allocate(TIMES_BYTES + (ID_BYTES + 1) * ids.count())
                .putLong(ids.latestTimeMillis())
                .putLong(ids.firstTimeMillis());
        for (long half : ids.halves()) {
            value.putLong(half);
        }
        for (boolean continued : ids.continued()) {
            value.put((byte) (continued ? 1 : 0));
        }
        return value.array();
    }

    /** Null if they are damaged. */
    static @Nullable SealedIds read(Entry entry) {
        byte[] value = entry.valueIfReadable();
        return value == null ? null : parse(entry.first(), entry.count(), value);
    }

    /** Null unless the value is the ids of that many events. */
    static @Nullable SealedIds parse(long first, int count, byte[] value) {
        if (count <= 0 || value.length != TIMES_BYTES + (ID_BYTES + 1L) * count) {
            return null;
        }
        long[] halves = new long[2 * count];
        ByteBuffer.wrap(value).position(TIMES_BYTES).asLongBuffer().get(halves);
        boolean[] continued = new boolean[count];
        for (int i = 0; i < count; i++) {
            continued[i] = value[value.length - count + i] != 0;
        }
        return new SealedIds(first, Bytes.getLong(value, Long.BYTES), Bytes.getLong(value, 0), halves, continued);
    }
}
