package io.streamlift.cli.stream;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import io.streamlift.cli.session.Output;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.server.http.CompactJson;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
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
public record EventView(
        long position,
        UUID id,
        String type,
        String time,
        @Nullable Boolean erased,
        @Nullable Boolean erasure,
        @JsonRawValue @Nullable String metadata,
        @Nullable String metadataBase64,
        @JsonRawValue @Nullable String data,
        @Nullable String dataBase64) {
    /** Apart, since it is slow to make and compact JSON does not need it. */
    private static final class Parsers {
        static final JsonFactory JSON = new JsonFactory();
    }

    static void print(List<StoredEvent> events, Output output) {
        output.printEach(events, EventView::of, EventView::line);
    }

    public static EventView of(StoredEvent stored) {
        Event event = stored.event();
        String json = event.json() ? asJson(event.data()) : null;
        String metadata = event.metadata().length == 0 ? null : asJson(event.metadata());
        return new EventView(
                stored.position(),
                event.id(),
                event.type(),
                Instant.ofEpochMilli(stored.timeMillis()).toString(),
                stored.erased() ? true : null,
                stored.kind() == StoredEvent.Kind.ERASURE ? true : null,
                metadata,
                event.metadata().length == 0 ? null : base64Unless(metadata, event.metadata()),
                json,
                base64Unless(json, event.data()));
    }

    public static String line(StoredEvent stored) {
        Event event = stored.event();
        String json = event.json() ? asJson(event.data()) : null;
        String text = json == null ? new String(event.data(), StandardCharsets.UTF_8) : json;
        String type = event.type().isEmpty() ? "" : event.type() + "  ";
        return stored.position() + "  " + Instant.ofEpochMilli(stored.timeMillis()) + "  "
                + withoutControls(type + (stored.erased() ? "(erased)" : text));
    }

    /** What others wrote must not be able to command the operator's terminal. */
    private static String withoutControls(String text) {
        char[] characters = text.toCharArray();
        for (int i = 0; i < characters.length; i++) {
            if (Character.isISOControl(characters[i])) {
                characters[i] = '\uFFFD';
            }
        }
        return new String(characters);
    }

    /** The bytes on one line, if they are exactly one JSON value in UTF-8. No number or string in it is converted. */
    static @Nullable String asJson(byte[] bytes) {
        if (CompactJson.is(bytes)) {
            return new String(bytes, StandardCharsets.UTF_8);
        }
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
            try (JsonParser parser = Parsers.JSON.createParser(ObjectReadContext.empty(), text)) {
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
