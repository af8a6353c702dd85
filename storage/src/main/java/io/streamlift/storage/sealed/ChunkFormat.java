package io.streamlift.storage.sealed;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.table.Entry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The value of a chunk: the label's length 4, the label, the events. */
final class ChunkFormat {
    private ChunkFormat() {}

    static byte[][] parts(Chunk chunk) {
        byte[] length = new byte[Integer.BYTES];
        Bytes.putInt(length, 0, chunk.label().length);
        return new byte[][] {length, chunk.label(), chunk.events().bytes()};
    }

    /** The entry's chunk, from a place in a buffer, or null if it is damaged. */
    static @Nullable Chunk decode(Entry entry, byte[] buffer, int at) {
        if (entry.length() < Integer.BYTES || !entry.isIntact(buffer, at)) {
            return null;
        }
        int labelLength = Bytes.getInt(buffer, at);
        if (labelLength < 0 || labelLength >= entry.length() - Integer.BYTES) {
            return null;
        }
        int eventsAt = at + Integer.BYTES + labelLength;
        try {
            EventBlock events = EventBlock.decode(Arrays.copyOfRange(buffer, eventsAt, at + entry.length()));
            return events.count() == entry.count()
                    ? new Chunk(entry.first(), Arrays.copyOfRange(buffer, at + Integer.BYTES, eventsAt), events)
                    : null;
        } catch (MalformedException e) {
            return null;
        }
    }
}
