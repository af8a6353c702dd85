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

    /** A tail tells of truncations only on request, since a reader may take any message for an event. */
    static final String TRUNCATIONS = "truncations";

    /** How events are shown. Each is a message with its {@link EventId}. */
    enum Format {
        OF_ONE_STREAM(false, EventId.POSITION),
        OF_ONE_STREAM_CHECKED(false, EventId.CHECKED),
        WITH_STREAM(true, EventId.POSITION),
        WITH_STREAM_CHECKED(true, EventId.CHECKED);

        private final boolean namesStream;
        private final EventId ids;

        Format(boolean namesStream, EventId ids) {
            this.namesStream = namesStream;
            this.ids = ids;
        }

        static Format ofOneStream(EventId ids) {
            return ids == EventId.CHECKED ? OF_ONE_STREAM_CHECKED : OF_ONE_STREAM;
        }

        static Format withStream(EventId ids) {
            return ids == EventId.CHECKED ? WITH_STREAM_CHECKED : WITH_STREAM;
        }

        byte[] encode(SharedBatch batch) {
            ByteArrayOutputStream text = new ByteArrayOutputStream();
            for (StoredEvent event : batch.events()) {
                byte[] json = Json.object(out -> {
                    if (namesStream) {
                        out.writeStringProperty("stream", batch.stream());
                    }
                    EventJson.write(event, out);
                });
                text.writeBytes(message("id: " + ids.of(event, batch), json));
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
