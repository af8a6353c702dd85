package io.streamlift.client;

import io.streamlift.protocol.client.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Finds where streams end. */
final class Positions {
    private Positions() {}

    static CompletableFuture<List<Head>> heads(StreamliftClient client, List<String> streams) {
        return forEach(streams, stream -> headOf(client, stream));
    }

    static CompletableFuture<List<HeadWithEvent>> heads(
            StreamliftClient client, List<String> streams, LastEvents last) {
        return forEach(streams, stream -> headOf(client, stream).thenCompose(last::of));
    }

    static Head failed(String stream, Throwable failure) {
        Throwable cause = Steps.causeOf(failure);
        return new Head.Failed(
                stream,
                cause instanceof StreamliftException error
                        ? error
                        : new StreamliftException(ErrorCode.UNKNOWN, String.valueOf(cause)));
    }

    private static <T> CompletableFuture<List<T>> forEach(
            List<String> streams, Function<String, CompletableFuture<T>> question) {
        if (streams.size() > Head.MAX_STREAMS) {
            return CompletableFuture.failedFuture(new StreamliftException(
                    ErrorCode.INVALID, "one call takes " + Head.MAX_STREAMS + " streams at most"));
        }
        List<CompletableFuture<T>> answers = streams.stream().map(question).toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(all -> answers.stream().map(CompletableFuture::join).toList());
    }

    private static CompletableFuture<Head> headOf(StreamliftClient client, String stream) {
        return client.retention(stream)
                .get()
                .handle((kept, failure) -> failure == null
                        ? new Head.Found(stream, kept.firstPosition(), kept.nextPosition())
                        : failed(stream, failure));
    }
}
