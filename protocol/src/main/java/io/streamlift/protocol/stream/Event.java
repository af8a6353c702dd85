package io.streamlift.protocol.stream;

import java.util.UUID;

/**
 * An event as a writer gives it.
 *
 * @param id makes a retry safe: an append repeated with the same ids is stored once
 * @param json whether the data is a JSON text, so that the HTTP API can show it as one
 * @param binaryMetadata whether the HTTP API must show the metadata as bytes, even if it is empty or could be read as JSON
 */
public record Event(UUID id, String type, byte[] metadata, byte[] data, boolean json, boolean binaryMetadata) {
    private static final int OVERHEAD_BYTES = 128;

    public Event(UUID id, String type, byte[] metadata, byte[] data, boolean json) {
        this(id, type, metadata, data, json, false);
    }

    /** Roughly what it takes on the heap, for those who bound their memory. */
    public int heapBytes() {
        return OVERHEAD_BYTES + type.length() + metadata.length + data.length;
    }
}
