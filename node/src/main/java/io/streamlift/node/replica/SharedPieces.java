package io.streamlift.node.replica;

import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Point;
import io.streamlift.node.memory.Claim;
import io.streamlift.node.memory.ShardMemory;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The last piece of history that each of a shard's leaders has read, kept in case a second member wants it. The oldest
 * are dropped when they take too much memory, and are then read again.
 */
public final class SharedPieces {
    /** Stands for one reader, and keeps nothing of it in memory. */
    public static final class Key {}

    private static final long MAX_BYTES = 16 << 20;
    private static final int OVERHEAD_BYTES = 256;

    private final ShardMemory.Meter meter;
    private final long limitBytes;
    private final LinkedHashMap<Key, LogSlice> pieces = new LinkedHashMap<>();
    private long sizeBytes;

    SharedPieces(ShardMemory memory, long limitBytes) {
        this.meter = memory.meterTransient(() -> sizeBytes);
        this.limitBytes = Math.min(MAX_BYTES, limitBytes);
    }

    /** The reader's last piece, if it follows that point and is still kept. */
    public @Nullable LogSlice get(Key reader, Point after) {
        LogSlice piece = pieces.get(reader);
        return piece != null && piece.after().equals(after) ? piece : null;
    }

    public void keep(Key reader, LogSlice piece) {
        drop(reader);
        pieces.put(reader, piece);
        sizeBytes += OVERHEAD_BYTES + piece.sizeBytes();
        dropExcess();
    }

    /** Must also be called regularly, since others may need the memory. */
    public void dropExcess() {
        while (sizeBytes > limitBytes || (sizeBytes > 0 && !meter.hasRoomFor(Claim.SAVING_WORK))) {
            drop(pieces.firstEntry().getKey());
        }
    }

    public void drop(Key reader) {
        LogSlice piece = pieces.isEmpty() ? null : pieces.remove(reader);
        if (piece != null) {
            sizeBytes -= OVERHEAD_BYTES + piece.sizeBytes();
        }
    }
}
