package io.streamlift.server.http;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** An event as JSON. Data and metadata appear as themselves where they are JSON, and otherwise in base 64. */
final class EventJson {
    private static final byte[] NO_METADATA = {};

    private EventJson() {}

    static Event read(JsonInput in) {
        UUID id = null;
        String type = "";
        byte[] metadata = null;
        byte[] data = null;
        boolean json = false;
        boolean binaryMetadata = false;
        in.beginObject("an event");
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            switch (field) {
                case "id" -> id = in.isNull() ? null : id(in.string());
                case "type" -> type = in.isNull() ? "" : in.string();
                case "metadata" -> metadata = in.isNull() ? metadata : once(field, metadata, in.anyValue());
                case "metadata_base64" -> {
                    metadata = once("metadata", metadata, in.base64());
                    binaryMetadata = needsFlag(metadata);
                }
                case "data_base64" -> data = once("data", data, in.base64());
                case "data" -> {
                    data = once(field, data, in.anyValue());
                    json = true;
                }
                default -> throw in.unknownField();
            }
        }
        if (data == null) {
            throw ApiException.malformed("an event needs data or data_base64");
        }
        return new Event(
                id == null ? UUID.randomUUID() : id,
                type,
                metadata == null ? NO_METADATA : metadata,
                data,
                json,
                binaryMetadata);
    }

    /** Whether metadata that was given as bytes would otherwise come back as JSON, or not at all. */
    static boolean needsFlag(byte[] metadata) {
        return metadata.length == 0 || Arrays.equals(asJson(metadata), metadata);
    }

    /** Says whether the data was shown as JSON. */
    static boolean write(StoredEvent stored, JsonGenerator out) {
        Event event = stored.event();
        out.writeNumberProperty("position", stored.position());
        out.writeStringProperty("id", event.id().toString());
        out.writeStringProperty("type", event.type());
        Json.time(out, "time", stored.timeMillis());
        if (stored.kind() != StoredEvent.Kind.ORDINARY) {
            out.writeBooleanProperty(stored.erased() ? "erased" : "erasure", true);
        }
        if (event.binaryMetadata()) {
            writeContent("metadata", event.metadata(), null, out);
        } else if (event.metadata().length > 0) {
            // The other APIs do not say whether metadata is meant as JSON, so it is shown as that only if no byte is
            // lost.
            byte[] json = asJson(event.metadata());
            writeContent("metadata", event.metadata(), Arrays.equals(json, event.metadata()) ? json : null, out);
        }
        byte[] data = event.json() ? asJson(event.data()) : null;
        if (data != null && !Arrays.equals(data, event.data())) {
            // Another API wrote it, with spaces or escapes that the JSON here does not keep.
            writeContent("data", event.data(), null, out);
        }
        writeContent("data", event.data(), data, out);
        return data != null;
    }

    private static void writeContent(String name, byte[] content, byte @Nullable [] json, JsonGenerator out) {
        if (json == null) {
            out.writeStringProperty(name + "_base64", Base64.getEncoder().encodeToString(content));
        } else {
            out.writeName(name);
            Json.rawValue(out, json);
        }
    }

    /** Any native client can call any bytes JSON. Passed on unchecked, they could forge fields, or whole events. */
    static byte @Nullable [] asJson(byte[] content) {
        if (CompactJson.is(content)) {
            return content;
        }
        try {
            return Json.parse(content, JsonInput::anyValue);
        } catch (ApiException notJson) {
            return null;
        }
    }

    static UUID id(String text) {
        try {
            // It also takes "1-2-3-4-5", and so would give two spellings one id.
            UUID id = UUID.fromString(text);
            if (id.toString().equalsIgnoreCase(text)) {
                return id;
            }
        } catch (IllegalArgumentException notAnId) {
            // It is refused below.
        }
        throw ApiException.malformed("an event's id must be a UUID");
    }

    private static byte[] once(String name, byte @Nullable [] earlier, byte[] value) {
        if (earlier != null) {
            throw ApiException.malformed("an event has " + name + " or " + name + "_base64, not both");
        }
        return value;
    }
}
