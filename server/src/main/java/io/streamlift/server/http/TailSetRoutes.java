package io.streamlift.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Caller;
import java.util.concurrent.CompletableFuture;

/** Opens and changes a {@link TailSet}. */
record TailSetRoutes(StreamliftClient client, ApiRequest request, Caller caller) {
    CompletableFuture<Reply> open() {
        return completedFuture(new Reply.Tails(
                client,
                caller,
                TailChanges.parse(request.body(), false),
                EventId.askedFor(request),
                request.flag(SseText.TRUNCATIONS)));
    }

    CompletableFuture<Reply> change(String id) {
        TailChanges changes = TailChanges.parse(request.body(), true);
        TailSet tails = request.traffic().tailSets.get(id);
        if (tails == null || !tails.belongsTo(caller)) {
            throw TailSet.notFound();
        }
        return tails.change(changes).thenApply(count -> Reply.json(out -> out.writeNumberProperty("tails", count)));
    }
}
