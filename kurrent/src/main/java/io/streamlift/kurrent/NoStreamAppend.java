package io.streamlift.kurrent;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Kept;
import io.streamlift.kurrent.Streams.Outcome;
import io.streamlift.protocol.client.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * An append that expects no stream. That is also met by a stream whose events have all been deleted.
 *
 * @param appendAt makes the append with that expected position
 */
record NoStreamAppend(
        String stream,
        LongFunction<CompletableFuture<AppendResult>> appendAt,
        Supplier<CompletableFuture<Kept>> askKept) {
    CompletableFuture<Outcome> run() {
        return appendAt.apply(0).thenCompose(result -> {
            boolean placeIsGone = result instanceof AppendResult.Unknown(String reason)
                    && reason.equals(Response.Failure.PLACE_IS_GONE);
            return placeIsGone || result instanceof AppendResult.WrongPosition
                    ? askKept.get().thenCompose(kept -> recreate(kept, placeIsGone))
                    : completedFuture(Streams.outcome(stream, 0, result));
        });
    }

    /**
     * The stream has had events. If it exists, those may be the writer's own, stored by an earlier attempt where the last
     * deletion left it. Only the leader can tell, by their ids, so it is asked again. If its first events have been freed,
     * they too may have been the writer's own.
     */
    private CompletableFuture<Outcome> recreate(Kept kept, boolean placeIsGone) {
        if (!Streams.exists(kept)) {
            return write(kept.nextPosition());
        }
        return write(kept.retention().firstPosition()).thenApply(again -> {
            if (!again.accepted() && placeIsGone) {
                throw Problem.unknown(Response.Failure.PLACE_IS_GONE);
            }
            return again.accepted() ? again : new Outcome(false, kept.nextPosition());
        });
    }

    private CompletableFuture<Outcome> write(long expected) {
        return appendAt.apply(expected).thenApply(result -> Streams.outcome(stream, expected, result));
    }
}
