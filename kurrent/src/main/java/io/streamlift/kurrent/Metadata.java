package io.streamlift.kurrent;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.Kept;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * A stream's metadata. To KurrentDB it is the last event of the stream {@code $$name}. Here those events are kept as they
 * came, in the ordinary stream {@code name$$}, which the same tokens and waves cover; and the three fields that mean
 * something become the stream's retention. Only an admin of {@code name} may write there. A node takes no
 * plain append there, which would show as the metadata and apply nothing.
 */
record Metadata(long truncateBefore, long maxAgeMillis, long maxCount) {
    static final String MARK = "$$";

    private static final JsonMapper JSON = JsonMapper.builder(JsonFactory.builder()
                    // The table of names would keep thousands of long keys, from requests that have long ended.
                    .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                    .build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    static boolean isKeptIn(String stream) {
        return stream.endsWith(MARK);
    }

    /** Appends to {@code home}, which {@link #isKeptIn} holds for, and answers once the limits are in force. */
    static CompletableFuture<Streams.Outcome> set(
            Streams streams, String home, Expectation expected, List<Event> events) {
        String stream = home.substring(0, home.length() - MARK.length());
        streams.require(Right.ADMIN, stream);
        if (events.size() != 1) {
            throw Problem.malformed("metadata is set with one event");
        }
        Metadata wanted = parse(events.getFirst().data());
        return streams.kept(stream)
                .thenCompose(kept -> wanted.prepare(streams, stream, kept, expected))
                .thenCompose(_ -> streams.append(home, expected, events))
                .thenCompose(stored -> stored.accepted()
                        ? requireStoredAsSent(streams, home, events.getFirst(), stored.nextPosition() - 1)
                                .thenCompose(_ -> wanted.apply(streams, stream, stored.nextPosition()))
                                .thenApply(_ -> stored)
                        : completedFuture(stored));
    }

    /** Custom fields may say as much about a person as the events did. */
    static CompletableFuture<Kept> delete(StreamliftClient client, String stream) {
        String home = stream + MARK;
        return home.getBytes(StandardCharsets.UTF_8).length > Limits.MAX_NAME_BYTES
                ? completedFuture(new Kept(0, 0, Retention.EVERYTHING, 1))
                : client.retention(home)
                        .get()
                        // Deleting what never was would give it a record.
                        .thenCompose(kept -> kept.nextPosition() == 0
                                ? completedFuture(kept)
                                : client.retention(home).delete());
    }

    /** Token by token, since a tree of small values would take forty times their text. */
    private static Metadata parse(byte[] data) {
        if (data.length > Limits.MAX_EVENT_BYTES) {
            throw Problem.tooLarge("an event takes " + Limits.MAX_EVENT_BYTES + " bytes at most");
        }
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
                    case "$maxAge" -> maxAgeSeconds = number(in, 1);
                    case "$maxCount" -> maxCount = number(in, 1);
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
        long most = Long.MAX_VALUE / 1_000;
        if (in.currentToken() == JsonToken.VALUE_NULL) {
            return 0;
        }
        if (in.currentToken() != JsonToken.VALUE_NUMBER_INT
                || in.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                || in.getLongValue() < least
                || in.getLongValue() > most) {
            throw Problem.malformed(in.currentName() + " must be a whole number from " + least + " to " + most);
        }
        return in.getLongValue();
    }

    /**
     * Storing the event needs no registry, and changing the limits does. So a change that changes nothing goes first, or
     * every set during an outage would be left half made.
     */
    private CompletableFuture<Void> prepare(Streams streams, String stream, Kept kept, Expectation expected) {
        if (truncateBefore > kept.nextPosition()) {
            throw Problem.malformed("$tb cannot be beyond the stream's end, which is " + kept.nextPosition());
        }
        if (isInForce(kept) && truncateBefore <= kept.retention().firstPosition()) {
            return completedFuture(null);
        }
        if (expected.nextPosition() == StreamliftClient.ANY_POSITION) {
            return requireRegistry(streams, stream);
        }
        // A set that will meet a conflict must not give the stream a record, or hold up the one that wins.
        return streams.kept(stream + MARK)
                .thenCompose(home -> expected.isMetBy(home) ? requireRegistry(streams, stream) : completedFuture(null));
    }

    private static CompletableFuture<Void> requireRegistry(Streams streams, String stream) {
        return streams.client().retention(stream).truncateBefore(0).handle((_, failure) -> {
            if (failure == null) {
                return null;
            }
            throw Problem.cause(failure) instanceof StreamliftException e && e.code() == ErrorCode.UNKNOWN
                    ? Problem.refused("the stream's limits cannot be changed just now: " + e.getMessage())
                    : Problem.about(stream, failure);
        });
    }

    /** An event with a known id passes for a retry, and is not stored. Its limits must not then come into force. */
    private static CompletableFuture<Void> requireStoredAsSent(
            Streams streams, String home, Event sent, long position) {
        return streams.read(home, position, 1, false).handle((stored, failure) -> {
            if (failure != null) {
                throw halfMade(home, failure);
            }
            if (stored.stream()
                    .map(StoredEvent::event)
                    .anyMatch(event -> event.id().equals(sent.id()) && !Arrays.equals(event.data(), sent.data()))) {
                throw Problem.malformed("that event id was used for other metadata of this stream");
            }
            return null;
        });
    }

    /** Any other error would say that the call had no effect. */
    private static Problem halfMade(String stream, Throwable failure) {
        return Problem.unknown("the metadata is stored, but its limits may not be in force: "
                + Problem.about(stream, failure).getMessage());
    }

    private boolean isInForce(Kept kept) {
        return kept.retention().maxAgeMillis() == maxAgeMillis
                && kept.retention().maxCount() == maxCount;
    }

    /** Whether the limits in force are these or the latest metadata's. Whoever stored that may have got no further. */
    private CompletableFuture<Boolean> isSettledIn(Streams streams, String stream, Kept kept) {
        if (isInForce(kept)) {
            return completedFuture(true);
        }
        return streams.read(stream + MARK, StreamliftClient.END, 1, true).thenApply(latest -> {
            try {
                return !latest.isEmpty()
                        && parse(latest.getFirst().event().data()).isInForce(kept);
            } catch (Problem notMetadata) {
                return false;
            }
        });
    }

    /** The limits of metadata that has been replaced already, as a late retry's has, must not replace the newer, however late they land. */
    private CompletableFuture<Void> apply(Streams streams, String stream, long ownEnd) {
        var keeper = streams.client().retention(stream);
        Supplier<CompletableFuture<Boolean>> isLatest =
                () -> streams.kept(stream + MARK).thenApply(kept -> kept.nextPosition() == ownEnd);
        return keeper.truncateAndLimitIf(isLatest, truncateBefore, maxAgeMillis, maxCount)
                .thenCompose(applied -> applied
                        ? completedFuture(true)
                        // Even with nothing to truncate: only a new epoch shuts out the limits of earlier metadata.
                        : keeper.truncateBefore(truncateBefore).thenCompose(kept -> isSettledIn(streams, stream, kept)))
                .handle((settled, failure) -> {
                    if (failure != null) {
                        throw halfMade(stream, failure);
                    }
                    if (!settled) {
                        throw Problem.raced("the metadata was set by two at once, and the limits in force may be"
                                + " those of either; set it again");
                    }
                    return null;
                });
    }
}
