package io.streamlift.node.replica;

import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Point;
import io.streamlift.node.memory.Claim;
import io.streamlift.node.memory.ShardMemory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pieces of history that a shard's leaders have read for one member, and that another has yet to be sent. The oldest
 * are dropped when they take too much memory, and are then read again.
 */
public final class SharedPieces {
    /** Stands for one reader, and keeps nothing of it in memory. */
    public static final class Reader {
        private final List<Key> keys = new ArrayList<>();
        private long sizeBytes;

        public boolean hasPieces() {
            return sizeBytes > 0;
        }
    }

    private record Key(Reader reader, Point after) {}

    private static final long MAX_BYTES = 32 << 20;
    private static final int OVERHEAD_BYTES = 256;

    private final ShardMemory.Meter meter;
    private final long limitBytes;
    private final LinkedHashMap<Key, LogSlice> pieces = new LinkedHashMap<>();
    private long sizeBytes;

    SharedPieces(ShardMemory memory, long limitBytes) {
        this.meter = memory.meterTransient(() -> sizeBytes);
        this.limitBytes = Math.min(MAX_BYTES, limitBytes);
    }

    /** The reader's piece that follows the point, if that is kept. */
    public @Nullable LogSlice get(Reader reader, Point after) {
        return reader.hasPieces() ? pieces.get(new Key(reader, after)) : null;
    }

    /** A reader that has half of the memory keeps no more. Its oldest pieces stay, since they are the next to be wanted. */
    public void keep(Reader reader, LogSlice piece) {
        Key key = new Key(reader, piece.after());
        if (2 * reader.sizeBytes <= limitBytes && pieces.putIfAbsent(key, piece) == null) {
            reader.keys.add(key);
            count(reader, sizeOf(piece));
            dropExcess();
        }
    }

    /** Must also be called regularly, since others may need the memory. */
    public void dropExcess() {
        while (sizeBytes > limitBytes || (sizeBytes > 0 && !meter.hasRoomFor(Claim.SAVING_WORK))) {
            Key oldest = pieces.firstEntry().getKey();
            oldest.reader().keys.remove(oldest);
            drop(oldest);
        }
    }

    /** Drops the reader's pieces that begin before the position. */
    public void dropBefore(Reader reader, long position) {
        reader.keys.removeIf(key -> key.after().position() < position && drop(key));
    }

    private boolean drop(Key key) {
        LogSlice piece = pieces.remove(key);
        if (piece != null) {
            count(key.reader(), -sizeOf(piece));
        }
        return piece != null;
    }

    private void count(Reader reader, long bytes) {
        reader.sizeBytes += bytes;
        sizeBytes += bytes;
    }

    private static long sizeOf(LogSlice piece) {
        return (long) OVERHEAD_BYTES + piece.sizeBytes();
    }
}
