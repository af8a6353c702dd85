package io.streamlift.storage;

import io.streamlift.protocol.stream.StreamName;
import java.util.List;

/**
 * A snapshot of one replica, which takes the place of its records in the journal. Storage keeps the arrays,
 * so they must never change.
 *
 * @param dropHistory whether to delete all the stream's chunks and ids first
 * @param truncateBelow chunks that end at or before this position, these included, are deleted; one that straddles it
 *     stays. Give it once, when it has risen, and 0 otherwise
 * @param chunks committed events to add. They normally continue the stream's history. To mend damage they may also
 *     overlap it, on other boundaries, and reads must then prefer whichever copy is intact
 * @param unsettled whether {@link ShardStorage#scanUnsettled} should list the replica
 */
public record Seal(
        StreamName stream,
        byte[] state,
        boolean dropHistory,
        long truncateBelow,
        List<Chunk> chunks,
        boolean unsettled) {}
