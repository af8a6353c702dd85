package io.streamlift.server.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.streamlift.client.Keeper;
import io.streamlift.client.Kept;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.gateway.access.Caller;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.cluster.Retention;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Deleting from one stream, and limiting what it keeps.
 *
 * <p>A request that a proxy has held up looks like a new one. So each change must name something that keeps it from taking
 * later events: a deletion names where the stream ends, new limits the epoch that they replace, and a truncation its position.
 */
record RetentionRoutes(StreamliftClient client, ApiRequest request, Caller caller) {
    /** A change waits for the registry and an election. */
    private static final Duration DEADLINE = Duration.ofSeconds(10);

    static final String EXPECTED = "expected_position";
    static final String FOR_GOOD = "for_good";
    private static final String EXPECTED_EPOCH = "expected_epoch";
    private static final String BEFORE = "before";
    static final String MAX_AGE = "max_age_seconds";
    static final String MAX_COUNT = "max_count";

    /** So that seconds can be turned into milliseconds. */
    static final long MOST = Long.MAX_VALUE / 1_000;

    CompletableFuture<Reply> show(String stream) {
        caller.require(Right.READ, stream);
        return client.withDeadline(DEADLINE).retention(stream).get().thenApply(RetentionRoutes::reply);
    }

    CompletableFuture<Reply> limit(String stream) {
        caller.require(Right.ADMIN, stream);
        Map<String, Long> body = numbers(List.of(MAX_AGE, MAX_COUNT, EXPECTED, EXPECTED_EPOCH));
        long maxAgeMillis = 1_000 * limit(body, MAX_AGE);
        long maxCount = limit(body, MAX_COUNT);
        Long epoch = body.get(EXPECTED_EPOCH);
        if (epoch == null) {
            return refuse(stream, kept -> {
                byte[] example = Json.object(out -> {
                    body.forEach(out::writeNumberProperty);
                    out.writeNumberProperty(EXPECTED_EPOCH, kept.epoch());
                });
                return "a change of limits must name " + EXPECTED_EPOCH
                        + ", so that it cannot undo a later one if it is delayed." + " The stream's epoch is "
                        + kept.epoch() + ", so send " + new String(example, StandardCharsets.UTF_8);
            });
        }
        return change(
                stream,
                body.get(EXPECTED),
                keeper -> keeper.expectingEpoch(epoch.intValue()).limit(maxAgeMillis, maxCount));
    }

    CompletableFuture<Reply> truncate(String stream) {
        caller.require(Right.ADMIN, stream);
        Map<String, Long> body = numbers(List.of(BEFORE, EXPECTED));
        Long before = body.get(BEFORE);
        if (before == null) {
            throw ApiException.malformed("say before which position to truncate");
        }
        return change(stream, body.get(EXPECTED), keeper -> keeper.truncateBefore(before));
    }

    CompletableFuture<Reply> delete(String stream) {
        caller.require(Right.ADMIN, stream);
        boolean forGood = request.flag(FOR_GOOD);
        long expected = request.number(EXPECTED, 0, Limits.MAX_POSITION, StreamliftClient.ANY_POSITION);
        if (expected == StreamliftClient.ANY_POSITION) {
            String path = new QueryStringDecoder(request.head().uri()).rawPath();
            String example = "DELETE " + path + "?" + (forGood ? FOR_GOOD + "=true&" : "") + EXPECTED + "=";
            return refuse(
                    stream,
                    kept -> "a deletion must name " + EXPECTED
                            + ", so that it cannot take later events if it is delayed."
                            + " The stream's next position is " + kept.nextPosition() + ", so send " + example
                            + kept.nextPosition());
        }
        return change(
                stream,
                expected,
                keeper -> forGood
                        ? request.requester().auditor().deleteForGood(caller, stream, keeper::deleteForGood)
                        : keeper.delete());
    }

    /** Refuses a change that names no condition, with what the caller needs in order to name one. */
    private CompletableFuture<Reply> refuse(String stream, Function<Kept, String> advice) {
        return client.withDeadline(request.requester().timeLeft(DEADLINE))
                .retention(stream)
                .get()
                .thenApply(kept -> {
                    throw ApiException.conditionRequired(advice.apply(kept), out -> write(kept, out));
                });
    }

    private CompletableFuture<Reply> change(
            String stream, @Nullable Long condition, Function<Keeper, CompletableFuture<Kept>> change) {
        long expected = Objects.requireNonNullElse(condition, StreamliftClient.ANY_POSITION);
        return change.apply(request.requester()
                        .forChange(client, DEADLINE)
                        .retention(stream)
                        .expecting(expected))
                .thenApply(RetentionRoutes::reply)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        switch (failure.getCause()) {
                            case StreamliftException.WrongPosition wrong ->
                                ApiException.wrongPosition(expected, wrong.nextPosition());
                            case StreamliftException.WrongEpoch wrong ->
                                ApiException.wrongEpoch(
                                        String.valueOf(wrong.getMessage()), out -> write(wrong.present(), out));
                            case null, default -> failure;
                        }));
    }

    private Map<String, Long> numbers(List<String> fields) {
        return Json.parse(request.body(), in -> {
            Map<String, Long> numbers = new LinkedHashMap<>();
            in.beginObject("the body");
            for (String field = in.nextField(); field != null; field = in.nextField()) {
                if (!fields.contains(field)) {
                    throw in.unknownField();
                }
                // Null is refused too: JavaScript writes NaN that way, and it would drop a condition or a limit.
                numbers.put(
                        field, field.equals(EXPECTED_EPOCH) ? in.number(1, Integer.MAX_VALUE - 1) : in.number(0, MOST));
            }
            return numbers;
        });
    }

    /** 0 might be meant as "keep nothing" or as "no limit", so it is neither. */
    private static long limit(Map<String, Long> body, String field) {
        if (body.getOrDefault(field, 1L) == 0) {
            throw ApiException.malformed(field + " must be 1 or more, or left out for no limit");
        }
        return body.getOrDefault(field, Retention.UNLIMITED);
    }

    private static Reply reply(Kept kept) {
        return Reply.json(out -> write(kept, out));
    }

    private static void write(Kept kept, JsonGenerator out) {
        out.writeNumberProperty("first_position", kept.firstPosition());
        out.writeNumberProperty("next_position", kept.nextPosition());
        out.writeNumberProperty("epoch", kept.epoch());
        writeLimits(out, kept.retention().maxAgeMillis(), kept.retention().maxCount());
    }

    static void writeLimits(JsonGenerator out, long maxAgeMillis, long maxCount) {
        writeLimit(out, MAX_AGE, Math.ceilDiv(maxAgeMillis, 1_000));
        writeLimit(out, MAX_COUNT, maxCount);
    }

    private static void writeLimit(JsonGenerator out, String field, long limit) {
        if (limit != Retention.UNLIMITED) {
            out.writeNumberProperty(field, limit);
        }
    }
}
