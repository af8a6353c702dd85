package io.streamlift.server.http;

import io.streamlift.client.StreamliftClient;
import io.streamlift.server.access.Caller;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** What a route answers with. */
sealed interface Reply {
    /** An answer that is complete. */
    record Whole(int status, String contentType, Map<String, String> headers, byte[] body) implements Reply {}

    /** An answer that is to be a stream's events from a position or its end, for as long as the caller stays. */
    record Tail(
            StreamliftClient client,
            Caller caller,
            String stream,
            long from,
            boolean resumes,
            int recoveryEpoch,
            boolean create)
            implements Reply {}

    static Whole ok(String contentType, byte[] body) {
        return new Whole(200, contentType, Map.of(), body);
    }

    static Whole json(Consumer<JsonGenerator> fields) {
        return ok(Json.CONTENT_TYPE, Json.object(fields));
    }
}
