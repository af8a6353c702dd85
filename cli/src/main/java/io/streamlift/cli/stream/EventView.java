package io.streamlift.cli.stream;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.streamlift.cli.session.Output;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** An event as it is shown. As in the HTTP API, data is JSON if it was stored as such, and base64 if not. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record EventView(
        long position,
        UUID id,
        String type,
        String time,
        @Nullable JsonNode data,
        @Nullable String dataBase64) {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    static void print(StoredEvent stored, Output output) {
        Event event = stored.event();
        JsonNode json = event.json() ? asJson(event.data()) : null;
        String base64 = json == null ? Base64.getEncoder().encodeToString(event.data()) : null;
        String time = Instant.ofEpochMilli(stored.timeMillis()).toString();
        String text = json == null ? new String(event.data(), StandardCharsets.UTF_8) : json.toString();
        String type = event.type().isEmpty() ? "" : event.type() + "  ";
        // What others wrote must not be able to command the operator's terminal.
        String safe = (type + text).replaceAll("\\p{Cc}", "\uFFFD");
        output.print(
                new EventView(stored.position(), event.id(), event.type(), time, json, base64),
                stored.position() + "  " + time + "  " + safe);
    }

    static @Nullable JsonNode asJson(byte[] data) {
        try {
            JsonNode parsed = JSON.readTree(data);
            return parsed.isMissingNode() ? null : parsed;
        } catch (JacksonException notJson) {
            return null;
        }
    }
}
