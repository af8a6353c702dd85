package io.streamlift.cli.stream;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import io.streamlift.cli.session.Output;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * An event as it is shown. As in the HTTP API, data is JSON if it was stored as such, and base64 if not. JSON is passed
 * on as it was written, but for line breaks and the space around it; if it had any, its base64 is given too.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record EventView(
        long position,
        UUID id,
        String type,
        String time,
        @JsonRawValue @Nullable String metadata,
        @Nullable String metadataBase64,
        @JsonRawValue @Nullable String data,
        @Nullable String dataBase64) {
    private static final JsonFactory JSON = new JsonFactory();

    static void print(StoredEvent stored, Output output) {
        Event event = stored.event();
        String json = event.json() ? asJson(event.data()) : null;
        String metadata = asJson(event.metadata());
        String time = Instant.ofEpochMilli(stored.timeMillis()).toString();
        String text = json == null ? new String(event.data(), StandardCharsets.UTF_8) : json;
        String type = event.type().isEmpty() ? "" : event.type() + "  ";
        // What others wrote must not be able to command the operator's terminal.
        String safe = (type + text).replaceAll("\\p{Cc}", "\uFFFD");
        output.print(
                new EventView(
                        stored.position(),
                        event.id(),
                        event.type(),
                        time,
                        metadata,
                        event.metadata().length == 0 ? null : base64Unless(metadata, event.metadata()),
                        json,
                        base64Unless(json, event.data())),
                stored.position() + "  " + time + "  " + safe);
    }

    /** The bytes on one line, if they are exactly one JSON value in UTF-8. No number or string in it is converted. */
    static @Nullable String asJson(byte[] bytes) {
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
            try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), text)) {
                if (parser.nextToken() == null) {
                    return null;
                }
                parser.skipChildren();
                // Inside a string, these characters would have been refused.
                return parser.nextToken() == null
                        ? text.replaceAll("[\\t\\r\\n]", "").strip()
                        : null;
            }
        } catch (CharacterCodingException | JacksonException notJson) {
            return null;
        }
    }

    private static @Nullable String base64Unless(@Nullable String shown, byte[] bytes) {
        boolean exact = shown != null && Arrays.equals(shown.getBytes(StandardCharsets.UTF_8), bytes);
        return exact ? null : Base64.getEncoder().encodeToString(bytes);
    }
}
