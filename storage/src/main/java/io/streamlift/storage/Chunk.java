package io.streamlift.storage;

import io.streamlift.protocol.stream.EventBlock;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A run of committed events, never empty, stored and checksummed as one.
 *
 * @param label a few bytes that storage keeps with the events and does not interpret
 * @param begins the block that this chunk and those after it were read from, if that is known
 */
public record Chunk(
        long firstPosition,
        byte[] label,
        EventBlock events,
        @Nullable CompressedBlock begins) {
    public Chunk(long firstPosition, byte[] label, EventBlock events) {
        this(firstPosition, label, events, null);
    }

    public long endPosition() {
        return firstPosition + events.count();
    }

    /** This chunk without its events before a position, which must lie before its end. */
    public Chunk from(long position) {
        return position <= firstPosition
                ? this
                : new Chunk(position, label, events.slice((int) (position - firstPosition), events.count()));
    }

    /** As {@link EventBlock#erase}. A changed chunk is no longer what its block holds. */
    public Chunk erase(LongPredicate positions) {
        EventBlock masked = events.erase(firstPosition, positions);
        return masked == events ? this : new Chunk(firstPosition, label, masked);
    }
}
