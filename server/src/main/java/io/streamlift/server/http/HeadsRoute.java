package io.streamlift.server.http;

import io.streamlift.client.Head;
import io.streamlift.client.HeadWithEvent;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.NodeCalls;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.access.Turns;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.stream.StoredEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Where many streams end. Each stream fails alone, also for want of the right to read it. */
record HeadsRoute(StreamliftClient client, ApiRequest request, Caller caller) {
    private static final Duration DEADLINE = Duration.ofMillis(1_800);
    private static final Duration PATIENCE_FOR_A_TURN = Duration.ofMillis(1_200);

    /** Roughly what the heap spends on one stream of a request, until that is answered. */
    private static final int HEAD_BYTES = 1 << 10;

    private record Asked(List<String> streams, boolean last) {}

    CompletableFuture<Reply> answer() {
        Asked asked = Json.parse(request.body(), HeadsRoute::read);
        List<String> streams = asked.streams();
        List<String> distinct = streams.stream().distinct().toList();
        if (asked.last() && distinct.size() < streams.size()) {
            throw ApiException.malformed("with last, each stream may be named only once");
        }
        List<String> readable = distinct.stream()
                .filter(stream -> caller.may(Right.READ, stream))
                .toList();
        Budget.Share memory = request.traffic().memory.open(() -> {}).identifyAs(request.connection());
        if (!memory.pin((long) HEAD_BYTES * streams.size())) {
            throw ApiException.overloaded();
        }
        CompletableFuture<Reply> reply = asked.last()
                ? withLastEvents(streams, readable, memory)
                : timely().heads(readable)
                        .thenApplyAsync(
                                heads -> reply(
                                        streams,
                                        heads.stream()
                                                .map(head -> new HeadWithEvent(head, null))
                                                .toList()),
                                request.thread());
        return reply.whenComplete((_, _) -> memory.close());
    }

    /** The events count as a page does, against the port's memory and the token's limits. */
    private CompletableFuture<Reply> withLastEvents(List<String> streams, List<String> readable, Budget.Share memory) {
        Turns turns = caller.quota().turns();
        long dueNanos = request.requester().arrivedNanos() + PATIENCE_FOR_A_TURN.toNanos();
        return turns.takeForRead(readable.size(), request.body().length, dueNanos, request.thread())
                .thenCompose(turn -> NodeCalls.headsWithLastEvents(
                                timely().withMaxReadBytes(Gathering.MAX_BYTES), readable, memory)
                        .<Reply>thenCompose(heads -> CompletableFuture.supplyAsync(
                                () -> reply(streams, heads), request.threadFor(turns.pageSent(eventsOf(heads)))))
                        .whenComplete((_, _) -> turn.end()));
    }

    private StreamliftClient timely() {
        return client.withDeadline(request.requester().timeLeft(DEADLINE));
    }

    private static List<StoredEvent> eventsOf(List<HeadWithEvent> heads) {
        return heads.stream().map(HeadWithEvent::last).filter(Objects::nonNull).toList();
    }

    private static Asked read(JsonInput in) {
        List<String> streams = null;
        boolean last = false;
        in.beginObject("the body");
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            switch (field) {
                case "streams" -> streams = in.list(Head.MAX_STREAMS, JsonInput::streamName);
                case "last" -> last = in.bool();
                default -> throw in.unknownField();
            }
        }
        if (streams == null) {
            throw ApiException.malformed("the body needs streams");
        }
        return new Asked(streams, last);
    }

    private Reply reply(List<String> streams, List<HeadWithEvent> heads) {
        if (heads.stream().noneMatch(each -> each.head() instanceof Head.Found)
                && heads.stream()
                        .anyMatch(each -> each.head() instanceof Head.Failed failed
                                && failed.error().code() == ErrorCode.REFUSED)) {
            request.traffic().refuseIfCutOff();
        }
        Map<String, HeadWithEvent> byStream = new HashMap<>();
        heads.forEach(each -> byStream.put(each.head().stream(), each));
        return Reply.json(out -> Json.objects(out, "heads", streams, (stream, each) -> {
            each.writeStringProperty("stream", stream);
            write(byStream.get(stream), each);
        }));
    }

    private static void write(@Nullable HeadWithEvent answer, JsonGenerator out) {
        if (answer == null) {
            ApiException.forbidden("the token has no read right on this stream").writeFields(out);
            return;
        }
        switch (answer.head()) {
            case Head.Found found -> {
                out.writeNumberProperty("first_position", found.firstPosition());
                out.writeNumberProperty("next_position", found.nextPosition());
            }
            case Head.Failed failed -> ApiException.of(failed.error(), false).writeFields(out);
        }
        if (answer.last() != null) {
            out.writeObjectPropertyStart("last");
            EventJson.write(answer.last(), out);
            out.writeEndObject();
        }
    }
}
