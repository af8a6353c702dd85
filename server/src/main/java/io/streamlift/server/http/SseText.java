package io.streamlift.server.http;

import io.streamlift.gateway.sharing.SharedBatch;
import io.streamlift.protocol.stream.StoredEvent;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The messages of server-sent events. The data of each is one line of JSON. */
final class SseText {
    static final String CONTENT_TYPE = "text/event-stream";
    static final byte[] KEEP_ALIVE = ascii(":\n\n");

    /** How events are shown. Each is a message with its {@link EventId}. */
    enum Format {
        OF_ONE_STREAM,
        WITH_STREAM;

        byte[] encode(SharedBatch batch) {
            ByteArrayOutputStream text = new ByteArrayOutputStream();
            for (StoredEvent event : batch.events()) {
                byte[] json = Json.object(out -> {
                    if (this == WITH_STREAM) {
                        out.writeStringProperty("stream", batch.stream());
                    }
                    EventJson.write(event, out);
                });
                text.writeBytes(message("id: " + new EventId(event.position(), batch.recoveryEpoch()), json));
            }
            return text.toByteArray();
        }
    }

    private SseText() {}

    static byte[] error(ApiException error) {
        return message("event: error", error.toReply().body());
    }

    static byte[] message(String fields, byte[] json) {
        byte[] head = ascii(fields + "\ndata: ");
        return ByteBuffer.allocate(head.length + json.length + 2)
                .put(head)
                .put(json)
                .put(ascii("\n\n"))
                .array();
    }

    static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
