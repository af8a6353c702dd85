package io.streamlift.client;

import io.streamlift.protocol.stream.Event;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** Makes events with fresh ids and no metadata. To retry an append, send the same events again, not new ones. */
public final class Events {
    private static final byte[] NO_METADATA = {};

    private Events() {}

    /** An event whose data is a JSON text. The text is not checked. */
    public static Event json(String type, String json) {
        return new Event(UUID.randomUUID(), type, NO_METADATA, json.getBytes(StandardCharsets.UTF_8), true);
    }

    public static Event binary(String type, byte[] data) {
        return new Event(UUID.randomUUID(), type, NO_METADATA, data, false);
    }
}
