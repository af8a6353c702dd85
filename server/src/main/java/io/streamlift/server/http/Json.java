package io.streamlift.server.http;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;

/** JSON in and out, token by token. No tree is built, so no number in an event is ever rounded. */
final class Json {
    static final String CONTENT_TYPE = "application/json";

    /** The table of names would keep thousands of long keys, from requests that have long ended. */
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .build();

    private static final JsonFactory ENVELOPES = FACTORY.rebuild()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(StreamReadConstraints.DEFAULT_MAX_DEPTH + 1)
                    .build())
            .build();

    private Json() {}

    /** Reads a text that holds exactly one value, or throws {@link ApiException}. */
    static <T> T parse(byte[] text, Function<JsonInput, T> reader) {
        return parse(FACTORY, text, reader);
    }

    /** The same, for an object whose fields may each be nested as deeply as a whole text. */
    static <T> T parseEnvelope(byte[] text, Function<JsonInput, T> reader) {
        return parse(ENVELOPES, text, reader);
    }

    private static <T> T parse(JsonFactory factory, byte[] text, Function<JsonInput, T> reader) {
        requireUtf8(text);
        try (JsonParser parser = factory.createParser(ObjectReadContext.empty(), text)) {
            if (parser.nextToken() == null) {
                throw ApiException.malformed("the body is empty");
            }
            T value = reader.apply(new JsonInput(parser));
            if (parser.nextToken() != null) {
                throw ApiException.malformed("the body goes on after its JSON");
            }
            return value;
        } catch (JacksonException e) {
            throw ApiException.malformed("the body is not JSON: " + e.getOriginalMessage());
        }
    }

    /** The parser would take some ill-formed sequences for characters, and text with zeros in it for UTF-16 or UTF-32. */
    private static void requireUtf8(byte[] text) {
        for (byte each : text) {
            if (each == 0) {
                throw ApiException.malformed("the body is not JSON in UTF-8");
            }
        }
        CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
        ByteBuffer in = ByteBuffer.wrap(text);
        CharBuffer scratch = CharBuffer.allocate(Math.min(text.length, 4 << 10));
        while (in.hasRemaining()) {
            if (decoder.decode(in, scratch.clear(), true).isError()) {
                throw ApiException.malformed("the body is not JSON in UTF-8");
            }
        }
    }

    /** What the writer writes, all on one line. */
    static byte[] write(Consumer<JsonGenerator> writer) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator out = FACTORY.createGenerator(ObjectWriteContext.empty(), bytes)) {
            writer.accept(out);
        }
        return bytes.toByteArray();
    }

    static byte[] object(Consumer<JsonGenerator> fields) {
        return write(out -> {
            out.writeStartObject();
            fields.accept(out);
            out.writeEndObject();
        });
    }

    static <T> void objects(JsonGenerator out, String name, List<T> items, BiConsumer<T, JsonGenerator> fields) {
        out.writeArrayPropertyStart(name);
        for (T item : items) {
            out.writeStartObject();
            fields.accept(item, out);
            out.writeEndObject();
        }
        out.writeEndArray();
    }

    static void strings(JsonGenerator out, String name, List<String> items) {
        out.writeArrayPropertyStart(name);
        items.forEach(out::writeString);
        out.writeEndArray();
    }

    static void numberOrNull(JsonGenerator out, String name, @Nullable Number number) {
        if (number == null) {
            out.writeNullProperty(name);
        } else {
            out.writeNumberProperty(name, number.longValue());
        }
    }

    static void time(JsonGenerator out, String name, long millis) {
        out.writeStringProperty(name, Times.format(millis));
    }

    /** Copies a value in UTF-8 to a generator of {@link #write}. The generator itself would take it only as characters. */
    static void rawValue(JsonGenerator out, byte[] value) {
        out.writeRawValue("");
        out.flush();
        ((ByteArrayOutputStream) out.streamWriteOutputTarget()).writeBytes(value);
    }
}
