package io.streamlift.storage;

import io.streamlift.protocol.stream.EventBlock;

/**
 * A run of committed events, never empty, stored and checksummed as one.
 *
 * @param label a few bytes that storage keeps with the events and does not interpret
 */
public record Chunk(long firstPosition, byte[] label, EventBlock events) {
    public long endPosition() {
        return firstPosition + events.count();
    }
}
