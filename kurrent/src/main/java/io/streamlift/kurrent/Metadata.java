package io.streamlift.kurrent;

import io.streamlift.client.Kept;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StreamMetadata;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * The three fields of a stream's metadata that become its retention. To KurrentDB the metadata is the last event of the stream
 * {@code $$name}, which this package calls {@code name$$}. Here the registry keeps that event as it came.
 */
record Metadata(long truncateBefore, long maxAgeMillis, long maxCount) {
    static final String MARK = "$$";

    private static final String MAX_AGE = "$maxAge";
    private static final String MAX_COUNT = "$maxCount";
    private static final long MAX_NUMBER = Long.MAX_VALUE / 1_000;

    private static final JsonMapper JSON = JsonMapper.builder(JsonFactory.builder()
                    // The table of names would keep thousands of long keys, from requests that have long ended.
                    .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                    .build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    static boolean isKeptIn(String stream) {
        return stream.endsWith(MARK);
    }

    /** The stream that a name stands for, or whose metadata it stands for. */
    static String ownerOf(String name) {
        return isKeptIn(name) ? name.substring(0, name.length() - MARK.length()) : name;
    }

    /** Answers once the limits are in force. */
    static CompletableFuture<Streams.Outcome> set(
            Streams streams, String stream, Expectation expected, List<Event> events) {
        // The upgrade restarts every node.
        return set(
                streams,
                stream,
                expected,
                events,
                Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime()));
    }

    static CompletableFuture<Streams.Outcome> set(
            Streams streams, String stream, Expectation expected, List<Event> events, Duration sinceUpgrade) {
        streams.require(Right.ADMIN, stream);
        if (events.size() != 1) {
            throw Problem.malformed("metadata is set with one event");
        }
        Event event = events.getFirst();
        if (StreamMetadata.sizeOf(event) > StreamMetadata.MAX_BYTES) {
            // Not as "too large", of which clients show only the limit on an append.
            throw Problem.malformed(StreamMetadata.TOO_LARGE);
        }
        Metadata wanted = parse(event.data());
        return streams.client()
                .metadata(stream)
                .sinceUpgrade(sinceUpgrade)
                .showingLimits(MetadataRead::shows)
                .set(expected.nextPosition(), event, wanted.truncateBefore, wanted.maxAgeMillis, wanted.maxCount)
                .thenApply(revision -> new Streams.Outcome(true, revision + 1))
                .exceptionally(failure -> {
                    if (Problem.cause(failure) instanceof StreamliftException.WrongPosition wrong) {
                        return new Streams.Outcome(false, wrong.nextPosition());
                    }
                    throw Problem.about(stream, failure);
                });
    }

    /** The extent of {@code $$name}, as a stream that keeps its last event. */
    static CompletableFuture<Kept> kept(StreamliftClient client, String stream) {
        return client.metadata(stream).read(StreamliftClient.END, 1, true).thenApply(latest -> {
            long next = latest.isEmpty() ? 0 : latest.getFirst().position() + 1;
            return new Kept(Math.max(0, next - 1), next, Retention.EVERYTHING, 1);
        });
    }

    /** The same JSON with those limits in place of its own. Null if it has them already, or is nothing that a set would take. */
    static byte @Nullable [] withLimits(byte[] data, long ageMillis, long count) {
        // Rounded up, so that setting it back deletes nothing early.
        long maxAgeSeconds = Math.min(Math.ceilDiv(ageMillis, 1_000), MAX_NUMBER);
        long maxCount = Math.min(count, MAX_NUMBER);
        try {
            Metadata own = parse(data);
            if (own.maxAgeMillis == 1_000 * maxAgeSeconds && own.maxCount == maxCount) {
                return null;
            }
        } catch (Problem malformed) {
            return null;
        }
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (JsonParser in = JSON.createParser(data);
                JsonGenerator out = JSON.createGenerator(text)) {
            for (JsonToken token = in.nextToken(); !in.streamReadContext().inRoot(); token = in.nextToken()) {
                boolean isOwnField = token == JsonToken.PROPERTY_NAME
                        && in.streamReadContext().getParent().inRoot();
                if (isOwnField
                        && (in.currentName().equals(MAX_AGE) || in.currentName().equals(MAX_COUNT))) {
                    in.nextToken();
                } else if (token.isNumeric()) {
                    out.writeNumber(in.getString());
                } else {
                    out.copyCurrentEvent(in);
                }
            }
            if (maxAgeSeconds != Retention.UNLIMITED) {
                out.writeNumberProperty(MAX_AGE, maxAgeSeconds);
            }
            if (maxCount != Retention.UNLIMITED) {
                out.writeNumberProperty(MAX_COUNT, maxCount);
            }
            out.writeEndObject();
        }
        return text.toByteArray();
    }

    /** Token by token, since a tree of small values would take forty times their text. */
    private static Metadata parse(byte[] data) {
        long truncateBefore = 0;
        long maxAgeSeconds = 0;
        long maxCount = 0;
        try (JsonParser in = JSON.createParser(data)) {
            if (in.nextToken() != JsonToken.START_OBJECT) {
                throw Problem.malformed("metadata must be a JSON object");
            }
            for (String name = in.nextName(); name != null; name = in.nextName()) {
                in.nextToken();
                switch (name) {
                    case "$tb" -> truncateBefore = number(in, 0);
                    case MAX_AGE -> maxAgeSeconds = number(in, 1);
                    case MAX_COUNT -> maxCount = number(in, 1);
                    // Stored and not enforced, it would leave a stream open that its owner believes closed.
                    case "$acl" -> throw Problem.unsupported("$acl; tokens say who may do what");
                    default -> in.skipChildren();
                }
            }
            if (in.nextToken() != null) {
                throw Problem.malformed("metadata must be JSON, and goes on after its object");
            }
        } catch (JacksonException e) {
            throw Problem.malformed("metadata must be JSON: " + e.getOriginalMessage());
        }
        return new Metadata(truncateBefore, 1_000 * maxAgeSeconds, maxCount);
    }

    /** 0 if it is null. */
    private static long number(JsonParser in, long least) {
        if (in.currentToken() == JsonToken.VALUE_NULL) {
            return 0;
        }
        if (in.currentToken() != JsonToken.VALUE_NUMBER_INT
                || in.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                || in.getLongValue() < least
                || in.getLongValue() > MAX_NUMBER) {
            throw Problem.malformed(in.currentName() + " must be a whole number from " + least + " to " + MAX_NUMBER);
        }
        return in.getLongValue();
    }
}
