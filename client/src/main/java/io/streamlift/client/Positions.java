package io.streamlift.client;

import io.streamlift.protocol.client.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds where streams end. */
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
}
