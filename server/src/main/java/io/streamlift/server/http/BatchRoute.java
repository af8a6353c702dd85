package io.streamlift.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.access.Denial;
import io.streamlift.protocol.access.Right;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/**
 * Many appends in one request, since a request costs both sides several times what a small append does. Each is judged, stored and
 * answered alone, so one whose stream is down holds up no other.
 */
record BatchRoute(StreamliftClient client, ApiRequest request, Caller caller) {
    private static final int MAX_APPENDS = 256;

    /** Parsed, tiny events take ten times their text. */
    private static final int MAX_BODY_BYTES = 256 << 10;

    CompletableFuture<Reply> answer() {
        if (request.body().length > MAX_BODY_BYTES) {
            throw ApiException.tooLarge("a batch takes " + MAX_BODY_BYTES + " bytes at most; send large appends alone");
        }
        List<AppendBody.Named> appends = Json.parse(request.body(), BatchRoute::read);
        StreamliftClient appender = request.requester().forAppend(client, StreamRoutes.DEADLINE);
        List<CompletableFuture<Consumer<JsonGenerator>>> outcomes = new ArrayList<>(appends.size());
        for (AppendBody.Named append : appends) {
            outcomes.add(begin(append, outcomes.isEmpty(), appender));
        }
        return completedFuture(new Reply.Lines(outcomes));
    }

    private CompletableFuture<Consumer<JsonGenerator>> begin(
            AppendBody.Named append, boolean isFirst, StreamliftClient appender) {
        try {
            if (!isFirst) {
                caller.quota().admitAnotherPart();
            }
            caller.require(Right.APPEND, append.stream());
        } catch (Denial denial) {
            return completedFuture(out -> {
                ApiException.of(denial).writeFields(out);
                if (denial.kind() == Denial.Kind.LIMITED) {
                    out.writeNumberProperty("retry_after_seconds", denial.retryAfterSeconds());
                }
            });
        }
        AppendBody body = append.body();
        return appender.append(append.stream(), body.expected(), body.events()).thenApply(result -> {
            try {
                return body.answerTo(result);
            } catch (ApiException failure) {
                return failure::writeFields;
            }
        });
    }

    private static List<AppendBody.Named> read(JsonInput in) {
        List<AppendBody.Named> appends = List.of();
        in.beginObject("the body");
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            if (!field.equals("appends")) {
                throw in.unknownField();
            }
            appends = in.list(MAX_APPENDS, AppendBody::readNamed);
        }
        if (appends.isEmpty()) {
            throw ApiException.malformed("a batch needs at least one item in appends");
        }
        return appends;
    }
}
