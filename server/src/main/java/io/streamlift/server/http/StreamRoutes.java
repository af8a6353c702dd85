package io.streamlift.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.NodeCalls;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.access.Turns;
import io.streamlift.gateway.sharing.TailStart;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.StoredEvent;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Appending to, reading and describing one stream. */
record StreamRoutes(StreamliftClient client, ApiRequest request, Caller caller) {
    /** Long enough to ride out a failover, and short enough that a caller hears from us within the 2 s of P4. */
    static final Duration DEADLINE = Duration.ofMillis(1_800);

    /** What a read must have left of that when it gets its turn. */
    private static final long READ_NANOS = Duration.ofMillis(300).toNanos();

    private static final String FROM_TIME = "from_time";
    private static final String POSITIONS = "positions";
    private static final int DEFAULT_LIMIT = 1_000;

    CompletableFuture<Reply> append(String stream) {
        caller.require(Right.APPEND, stream);
        AppendBody body = AppendBody.parse(request.body());
        return request.requester()
                .forAppend(client, DEADLINE)
                .append(stream, body.expected(), body.events())
                .thenApply(result -> Reply.json(body.answerTo(result)));
    }

    CompletableFuture<Reply> erase(String stream) {
        caller.require(Right.ERASE, stream);
        List<Long> positions = Json.parse(request.body(), StreamRoutes::positionsIn);
        StreamliftClient eraser = request.requester().forAppend(client, DEADLINE);
        return request.requester()
                .auditor()
                .erase(
                        caller,
                        stream,
                        positions,
                        () -> NodeCalls.erase(eraser, stream, positions, request.header("idempotency-key")))
                .thenApply(position -> Reply.json(out -> out.writeNumberProperty("position", position)));
    }

    private static List<Long> positionsIn(JsonInput in) {
        List<Long> positions = List.of();
        in.beginObject("the body");
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            if (!field.equals(POSITIONS)) {
                throw in.unknownField();
            }
            positions = in.list(Erasure.MAX_POSITIONS, item -> item.number(POSITIONS, 0, Limits.MAX_POSITION));
        }
        return positions;
    }

    CompletableFuture<Reply> read(String stream) {
        caller.require(Right.READ, stream);
        boolean backward = switch (request.parameter("direction")) {
            case "", "forward" -> false;
            case "backward" -> true;
            default -> throw ApiException.malformed("direction must be forward or backward");
        };
        if (!request.parameter("from").isEmpty()
                && !request.parameter(FROM_TIME).isEmpty()) {
            throw ApiException.malformed("give from or " + FROM_TIME + ", not both");
        }
        if (request.header("accept").contains(SseText.CONTENT_TYPE)) {
            return tail(stream, backward);
        }
        for (String parameter : List.of(EventId.PARAMETER, SseText.TRUNCATIONS)) {
            if (!request.parameter(parameter).isEmpty()) {
                throw ApiException.malformed("only a tail takes " + parameter);
            }
        }
        long from = from(backward ? StreamliftClient.END : 0);
        if (from == StreamliftClient.END && !backward) {
            throw ApiException.malformed("only a backward read or a tail can start at the end");
        }
        int limit = limit();
        long dueNanos =
                System.nanoTime() + request.requester().timeLeft(DEADLINE).toNanos();
        Instant time = fromTime();
        if (time == null) {
            return read(stream, from, limit, backward, dueNanos, List.of());
        }
        // Like a position, a time is inclusive in both directions.
        return client.withDeadline(request.requester().timeLeft(DEADLINE))
                .eventAt(stream, time, backward)
                .thenCompose(first -> first.isPresent()
                        ? read(stream, first.get().position(), limit, backward, dueNanos, List.of(first.get()))
                        : completedFuture(page(new Gathering.Page(List.of(), false))));
    }

    /** {@code seen} has been read already, and is the answer if everything has gone since. */
    private CompletableFuture<Reply> read(
            String stream, long from, int limit, boolean backward, long dueNanos, List<StoredEvent> seen) {
        Gathering.Source source = (start, count, maxBytes) -> {
            long leftMillis = Math.max(1, (dueNanos - System.nanoTime()) / 1_000_000);
            StreamliftClient reader =
                    client.withDeadline(Duration.ofMillis(leftMillis)).withMaxReadBytes(maxBytes);
            return NodeCalls.readPage(reader, stream, start, count, backward);
        };
        Gathering gathering = new Gathering(request.traffic(), request.connection(), source, limit, backward);
        Turns turns = caller.quota().turns();
        return turns.takeForRead(limit, dueNanos - READ_NANOS, request.thread())
                .thenCompose(turn -> gathering
                        .from(from)
                        .thenApply(page -> page.events().isEmpty() ? new Gathering.Page(seen, false) : page)
                        .thenCompose(page -> CompletableFuture.supplyAsync(
                                () -> page(page), request.threadFor(turns.pageSent(page.events()))))
                        .whenComplete((_, _) -> turn.end()))
                .whenComplete((_, _) -> gathering.release());
    }

    private static Reply page(Gathering.Page page) {
        return Reply.json(out -> {
            Json.objects(out, "events", page.events(), EventJson::write);
            if (page.cutShort()) {
                out.writeBooleanProperty("more", true);
            }
        });
    }

    CompletableFuture<Reply> describe(String stream) {
        if (!caller.may(Right.APPEND, stream)) {
            caller.require(Right.READ, stream);
        }
        return client.withDeadline(request.requester().timeLeft(DEADLINE))
                .describe(stream)
                // P8: until its quorum has learnt of a deletion, it may still be read. Asking its leader fails once it
                // has.
                .thenCompose(info -> info.record().retention().deleted()
                        ? client.withDeadline(request.requester().timeLeft(DEADLINE))
                                .retention(stream)
                                .get()
                                .thenApply(_ -> info)
                        : CompletableFuture.completedFuture(info))
                .thenApply(info -> Reply.json(out -> {
                    out.writeNumberProperty("epoch", info.epoch());
                    Json.strings(out, "nodes", info.nodes());
                    out.writeNumberProperty("factor", info.factor());
                    Json.strings(out, "next", info.next());
                }));
    }

    private CompletableFuture<Reply> tail(String stream, boolean backward) {
        if (backward) {
            throw ApiException.malformed("a tail runs forward");
        }
        if (!request.parameter("limit").isEmpty()) {
            throw ApiException.malformed("a tail takes no limit; close it when you have enough");
        }
        long from = from(0);
        Instant time = fromTime();
        EventId ids = EventId.askedFor(request);
        boolean truncations = request.flag(SseText.TRUNCATIONS);
        String lastSeen = request.header("last-event-id");
        boolean create = caller.may(Right.APPEND, stream) && !SiteCheck.isFromAnUnknownPage(request);
        if (!lastSeen.isEmpty()) {
            TailStart start = EventId.after("Last-Event-ID", lastSeen);
            return completedFuture(new Reply.Tail(client, caller, stream, start, false, create, ids, truncations));
        }
        boolean tellsStart = time != null || from == StreamliftClient.END;
        return (time == null ? completedFuture(TailStart.at(from)) : startAt(stream, time))
                .thenApply(
                        start -> new Reply.Tail(client, caller, stream, start, tellsStart, create, ids, truncations));
    }

    private CompletableFuture<TailStart> startAt(String stream, Instant time) {
        return client.withDeadline(request.requester().timeLeft(DEADLINE))
                .placeAt(stream, time)
                .thenApply(place -> TailStart.resuming(place.position(), place.recoveryEpoch()));
    }

    private @Nullable Instant fromTime() {
        String text = request.parameter(FROM_TIME);
        try {
            return text.isEmpty() ? null : Times.parse(text);
        } catch (IllegalArgumentException e) {
            throw ApiException.malformed(FROM_TIME + ": " + e.getMessage() + "; in a query, + is written %2B");
        }
    }

    private long from(long unlessGiven) {
        String from = request.parameter("from");
        return switch (from) {
            case "" -> unlessGiven;
            case "end" -> StreamliftClient.END;
            default -> ApiRequest.number("from", from, 0, Long.MAX_VALUE);
        };
    }

    private int limit() {
        return (int) request.number("limit", 1, Integer.MAX_VALUE, DEFAULT_LIMIT);
    }
}
