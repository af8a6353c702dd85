package io.streamlift.server.http;

import io.streamlift.client.StreamliftClient;
import io.streamlift.feed.FeedGroup;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.sharing.TailStart;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** What a route answers with. */
sealed interface Reply {
    /** An answer that is complete. */
    record Whole(int status, String contentType, Map<String, String> headers, byte[] body) implements Reply {}

    /** An answer with one line for each of a request's parts, which complete in any order. */
    record Lines(List<CompletableFuture<Consumer<JsonGenerator>>> parts) implements Reply {}

    /**
     * An answer that is to be a stream's events, for as long as the caller stays.
     *
     * @param tellsStart whether the caller does not know the position at which it starts
     */
    record Tail(
            StreamliftClient client,
            Caller caller,
            String stream,
            TailStart start,
            boolean tellsStart,
            boolean create,
            EventId ids,
            boolean tellsTruncations)
            implements Reply {}

    /** The same, for many streams. */
    record Tails(StreamliftClient client, Caller caller, TailChanges first, EventId ids, boolean tellsTruncations)
            implements Reply {}

    /** An answer that is to be the items of one worker of a group of the feed. The caller has the rights for that, and with {@code heartbeats} acknowledges every few seconds, even if there is nothing new. */
    record Worker(StreamliftClient client, Caller caller, RegistryReply.Feed feed, FeedGroup group, boolean heartbeats)
            implements Reply {}

    static Whole ok(String contentType, byte[] body) {
        return new Whole(200, contentType, Map.of(), body);
    }

    static Whole json(Consumer<JsonGenerator> fields) {
        return ok(Json.CONTENT_TYPE, Json.object(fields));
    }
}
