package io.streamlift.server.http;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One line of an export or an import: an event as the HTTP API shows it, with the name of its stream, and with whatever else
 * it takes to get the event back exactly. */
public final class EventLine {
    private static final byte[] NULL = "null".getBytes(StandardCharsets.UTF_8);

    private @Nullable StreamName stream;
    private long position = Request.ANY_POSITION;
    private long timeMillis;
    private long storedMillis;
    private UUID id = new UUID(0, 0);
    private boolean hasId;
    private boolean erased;
    private boolean erasure;
    private String type = "";
    private byte[] metadata = {};
    private byte @Nullable [] exactMetadata;
    private byte @Nullable [] json;
    private byte @Nullable [] exactData;
    private @Nullable Boolean markedAsJson;

    /** A line that has been read. Its position is {@link Request#ANY_POSITION} if it has none, and {@code storedMillis} is 0. */
    public record Parsed(StreamName stream, StoredEvent event, boolean hasId, long storedMillis) {}

    private EventLine() {}

    /** Without the line break. */
    public static byte[] write(String stream, StoredEvent stored) {
        return write(stream, stored, 0);
    }

    /** With the time at which the event was measured to have been stored, unless that is 0. */
    public static byte[] write(String stream, StoredEvent stored, long storedMillis) {
        Event event = stored.event();
        return Json.object(out -> {
            out.writeStringProperty("stream", stream);
            boolean dataIsShown = EventJson.write(stored, out);
            if (event.json() && !dataIsShown) {
                out.writeBooleanProperty("json", true);
            }
            if (storedMillis != 0) {
                out.writeStringProperty("stored_at", Times.format(storedMillis));
            }
            // A field that is null counts as absent.
            if (Arrays.equals(event.metadata(), NULL) && !event.binaryMetadata()) {
                out.writeStringProperty("metadata_base64", Base64.getEncoder().encodeToString(NULL));
            }
        });
    }

    /** Throws {@link IllegalArgumentException} with what is wrong. */
    public static Parsed read(byte[] line) {
        try {
            return Json.parseEnvelope(line, new EventLine()::readFields);
        } catch (ApiException e) {
            throw new IllegalArgumentException(String.valueOf(e.getMessage()).replace("the body", "the line"), e);
        }
    }

    private Parsed readFields(JsonInput in) {
        in.beginObject("each line");
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            if (!in.isNull() || field.equals("data")) {
                readField(field, in);
            }
        }
        if (exactData != null && Arrays.equals(json, NULL) && !Arrays.equals(EventJson.asJson(exactData), NULL)) {
            // A table with a column for each has a null in the one that a row does not use.
            json = null;
        }
        byte[] data = exactData != null ? exactData : json;
        if (stream == null || timeMillis == 0 || data == null) {
            throw ApiException.malformed("an event needs stream, time, and data or data_base64");
        }
        boolean isJson = markedAsJson != null ? markedAsJson : json != null;
        if (json != null && !isJson) {
            throw ApiException.malformed("data is always JSON; give data_base64 for other bytes");
        }
        // An export gives JSON's null in both fields, and a table may have an empty text in a column that a row does
        // not use.
        boolean binaryMetadata = exactMetadata != null
                && metadata.length == 0
                && exactMetadata.length > 0
                && !Arrays.equals(exactMetadata, NULL)
                && EventJson.needsFlag(exactMetadata);
        Event event =
                new Event(id, type, exactMetadata != null ? exactMetadata : metadata, data, isJson, binaryMetadata);
        return new Parsed(stream, new StoredEvent(position, timeMillis, event, kindOf(event)), hasId, storedMillis);
    }

    /** An erasure names positions, so it would erase other events if its line were given one by counting. */
    private StoredEvent.Kind kindOf(Event event) {
        if (erased && event.data().length + event.metadata().length > 0) {
            throw ApiException.malformed("an erased event has no data or metadata");
        }
        long[] targets = erasure ? Erasure.positionsIn(event) : new long[0];
        if (erasure && (targets.length == 0 || targets[targets.length - 1] >= position)) {
            throw ApiException.malformed(
                    "an erasure must be as it was exported, with a position after those that it lists");
        }
        return erased ? StoredEvent.Kind.ERASED : erasure ? StoredEvent.Kind.ERASURE : StoredEvent.Kind.ORDINARY;
    }

    private void readField(String field, JsonInput in) {
        switch (field) {
            case "stream" -> stream = StreamName.of(in.string());
            case "position" -> position = in.number(0, NewStream.MAX_FIRST_POSITION);
            case "time" -> timeMillis = millisOf(in.string());
            case "stored_at" -> storedMillis = millisOf(in.string());
            case "id" -> {
                id = EventJson.id(in.string());
                hasId = true;
            }
            case "type" -> type = in.string();
            case "metadata" -> metadata = in.anyValue();
            case "metadata_base64" -> exactMetadata = in.base64();
            case "data" -> json = in.anyValue();
            case "data_base64" -> exactData = in.base64();
            case "json" -> markedAsJson = in.bool();
            case "erased" -> erased = in.bool();
            case "erasure" -> erasure = in.bool();
            default -> throw in.unknownField();
        }
    }

    private static long millisOf(String time) {
        long millis = Times.parse(time).toEpochMilli();
        if (millis < 1 || millis > Limits.MAX_TIME_MILLIS) {
            throw Times.outOfRange(time);
        }
        return millis;
    }
}
