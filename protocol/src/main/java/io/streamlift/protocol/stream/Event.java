package io.streamlift.protocol.stream;

import java.util.UUID;

/**
 * An event as a writer gives it.
 *
 * @param id makes a retry safe: an append repeated with the same ids is stored once
 * @param json whether the data is a JSON text, so that the HTTP API can show it as one
 */
public record Event(UUID id, String type, byte[] metadata, byte[] data, boolean json) {
    private static final int OVERHEAD_BYTES = 128;

    /** Roughly what it takes on the heap, for those who bound their memory. */
    public int heapBytes() {
        return OVERHEAD_BYTES + type.length() + metadata.length + data.length;
    }
}
