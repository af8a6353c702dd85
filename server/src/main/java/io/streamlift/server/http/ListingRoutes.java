package io.streamlift.server.http;

import io.streamlift.client.Admin;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.access.ReadableStreams;
import io.streamlift.protocol.registry.AdminRequest.ListByPrefix;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lists streams by prefix. A listing by condition or by wave goes to {@link DiagnosisRoutes}. */
record ListingRoutes(StreamliftClient client, ApiRequest request, Caller caller) {
    private static final Duration DEADLINE = Duration.ofSeconds(8);
    private static final int DEFAULT_LIMIT = 100;

    CompletableFuture<Reply> list() {
        String prefix = request.parameter("prefix");
        if (request.parameter("condition").isEmpty()
                && request.parameter("wave").isEmpty()) {
            return listByPrefix(prefix);
        }
        if (!prefix.isEmpty()) {
            throw ApiException.malformed("prefix cannot go with condition or wave");
        }
        return new DiagnosisRoutes(client, request, caller).list(after());
    }

    private CompletableFuture<Reply> listByPrefix(String prefix) {
        int limit = (int) request.number("limit", 1, ListByPrefix.MAX_LIMIT, DEFAULT_LIMIT);
        Admin registry = client.withDeadline(DEADLINE).admin();
        return ReadableStreams.list(
                        caller,
                        new ListByPrefix(prefix, after(), limit, false),
                        part -> registry.send(part, RegistryReply.class))
                .thenApplyAsync(page -> reply((RegistryReply.Streams) page), request.thread());
    }

    private @Nullable StreamName after() {
        String after = request.parameter("after");
        try {
            return after.isEmpty() ? null : StreamName.of(after);
        } catch (IllegalArgumentException e) {
            throw ApiException.malformed("after: " + e.getMessage());
        }
    }

    private static Reply reply(RegistryReply.Streams page) {
        return Reply.json(out -> {
            Json.objects(out, "streams", page.streams(), (entry, each) -> {
                each.writeStringProperty("stream", entry.stream().toString());
                each.writeNumberProperty("factor", entry.record().factor());
            });
            if (page.resumeAfter() != null) {
                out.writeStringProperty("after", page.resumeAfter().toString());
            }
        });
    }
}
