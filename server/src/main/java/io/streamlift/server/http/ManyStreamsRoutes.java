package io.streamlift.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.Head;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Caller;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.client.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Requests about many streams at once. Each stream fails alone, also for want of the right to read it. */
record ManyStreamsRoutes(StreamliftClient client, ApiRequest request, Caller caller) {
    private static final Duration DEADLINE = Duration.ofMillis(1_800);

    /** Roughly what the heap spends on one stream of a request for heads, until that is answered. */
    private static final int HEAD_BYTES = 1 << 10;

    CompletableFuture<Reply> openTails() {
        return completedFuture(
                new Reply.Tails(client, caller, TailChanges.parse(request.body(), false), EventId.askedFor(request)));
    }

    CompletableFuture<Reply> changeTails(String id) {
        TailChanges changes = TailChanges.parse(request.body(), true);
        TailSet tails = request.traffic().tailSets.get(id);
        if (tails == null || !tails.belongsTo(caller)) {
            throw TailSet.notFound();
        }
        return tails.change(changes).thenApply(count -> Reply.json(out -> out.writeNumberProperty("tails", count)));
    }

    CompletableFuture<Reply> heads() {
        List<String> streams = Json.parse(request.body(), ManyStreamsRoutes::readStreams);
        List<String> readable = streams.stream()
                .distinct()
                .filter(stream -> caller.may(Right.READ, stream))
                .toList();
        Budget.Share memory = request.traffic().memory.open(() -> {}).identifyAs(request.connection());
        if (!memory.pin((long) HEAD_BYTES * streams.size())) {
            throw ApiException.overloaded();
        }
        return client.withDeadline(request.requester().timeLeft(DEADLINE))
                .heads(readable)
                .<Reply>thenApplyAsync(heads -> reply(streams, heads), request.thread())
                .whenComplete((_, _) -> memory.close());
    }

    private static List<String> readStreams(JsonInput in) {
        List<String> streams = null;
        in.beginObject("the body");
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            if (!field.equals("streams")) {
                throw in.unknownField();
            }
            streams = in.list(Head.MAX_STREAMS, JsonInput::streamName);
        }
        if (streams == null) {
            throw ApiException.malformed("the body needs streams");
        }
        return streams;
    }

    private Reply.Whole reply(List<String> streams, List<Head> heads) {
        if (heads.stream().noneMatch(Head.Found.class::isInstance)
                && heads.stream()
                        .anyMatch(head -> head instanceof Head.Failed failed
                                && failed.error().code() == ErrorCode.REFUSED)) {
            request.traffic().refuseIfCutOff();
        }
        Map<String, Head> byStream = new HashMap<>();
        heads.forEach(head -> byStream.put(head.stream(), head));
        return Reply.json(out -> Json.objects(out, "heads", streams, (stream, each) -> {
            each.writeStringProperty("stream", stream);
            write(byStream.get(stream), each);
        }));
    }

    private static void write(@Nullable Head head, JsonGenerator out) {
        switch (head) {
            case Head.Found found -> {
                out.writeNumberProperty("first_position", found.firstPosition());
                out.writeNumberProperty("next_position", found.nextPosition());
            }
            case Head.Failed failed -> ApiException.of(failed.error(), false).writeFields(out);
            case null ->
                ApiException.forbidden("the token has no read right on this stream")
                        .writeFields(out);
        }
    }
}
