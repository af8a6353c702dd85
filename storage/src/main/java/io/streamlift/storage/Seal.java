package io.streamlift.storage;

import io.streamlift.protocol.stream.StreamName;
import java.util.List;

/**
 * A snapshot of one replica, which takes the place of its records in the journal. Storage may keep the arrays, so they
 * must never change.
 *
 * @param discardAbove first, the stream's chunks that end above this position are deleted: {@link #DROP_ALL}, {@link
 *     #KEEP_ALL}, or a position after which the history is about to be written again, perhaps differently
 * @param truncateBelow the events below this position, those of this seal included, are deleted. A chunk that straddles it
 *     loses its start when it is next written. Give it when it has risen, and with a mend of the chunk that straddles it, whose start then needs none. Otherwise give 0
 * @param chunks committed events to add. They normally continue the stream's history. To mend damage they may also
 *     overlap it, on other boundaries, and reads must then prefer whichever copy is intact
 * @param unsettled whether {@link ShardStorage#scanUnsettled} should list the replica
 */
public record Seal(
        StreamName stream, byte[] state, long discardAbove, long truncateBelow, List<Chunk> chunks, boolean unsettled) {
    public static final long DROP_ALL = 0;
    public static final long KEEP_ALL = Long.MAX_VALUE;
}
