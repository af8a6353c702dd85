package io.streamlift.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds where streams end, and where a stream was at some time. */
final class Positions {
    private Positions() {}

    static CompletableFuture<List<Head>> heads(StreamliftClient client, List<String> streams) {
        if (streams.size() > Head.MAX_STREAMS) {
            return CompletableFuture.failedFuture(new StreamliftException(
                    ErrorCode.INVALID, "one call takes " + Head.MAX_STREAMS + " streams at most"));
        }
        List<CompletableFuture<Head>> heads =
                streams.stream().map(stream -> headOf(client, stream)).toList();
        return CompletableFuture.allOf(heads.toArray(CompletableFuture<?>[]::new))
                .thenApply(all -> heads.stream().map(CompletableFuture::join).toList());
    }

    static CompletableFuture<Long> at(StreamliftClient client, String stream, long timeMillis) {
        Steps steps = new Steps(client);
        return client.retention(stream)
                .get()
                .thenCompose(kept -> search(steps, stream, timeMillis, kept.firstPosition(), kept.nextPosition()));
    }

    private static CompletableFuture<Head> headOf(StreamliftClient client, String stream) {
        return client.retention(stream).get().handle((kept, failure) -> {
            if (failure == null) {
                return new Head.Found(stream, kept.firstPosition(), kept.nextPosition());
            }
            if (Steps.causeOf(failure) instanceof StreamliftException error) {
                return new Head.Failed(stream, error);
            }
            throw new IllegalStateException(failure);
        });
    }

    /** A binary search. The events below {@code low} are earlier or gone, and the one at {@code high}, if any, is not earlier. */
    private static CompletableFuture<Long> search(Steps steps, String stream, long timeMillis, long low, long high) {
        if (low >= high) {
            return completedFuture(low);
        }
        long middle = (low + high) >>> 1;
        return steps.client().read(stream, middle, 1).thenCompose(page -> {
            if (page.isEmpty()) {
                // All have gone meanwhile.
                return completedFuture(high);
            }
            StoredEvent event = page.get(0);
            if (event.timeMillis() < timeMillis) {
                return search(steps, stream, timeMillis, event.position() + 1, high);
            }
            return event.position() > middle
                    ? completedFuture(event.position())
                    : search(steps, stream, timeMillis, low, middle);
        });
    }
}
