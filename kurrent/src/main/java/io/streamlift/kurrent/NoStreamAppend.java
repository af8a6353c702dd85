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
            boolean placeIsGone = isPlaceGone(result);
            return placeIsGone || result instanceof AppendResult.WrongPosition
                    ? askKept.get().thenCompose(kept -> recreate(kept, placeIsGone))
                    : completedFuture(Streams.outcome(stream, 0, result));
        });
    }

    /**
     * The stream has had events, and the leader knows of no earlier attempt that created it. If the place is gone, it may
     * have forgotten one. A stream that exists may also be from the first release, which noted no creations, so the
     * leader is asked about the position where the last deletion left it.
     */
    private CompletableFuture<Outcome> recreate(Kept kept, boolean placeIsGone) {
        boolean exists = Streams.exists(kept);
        long at = exists ? kept.retention().truncatedBelow() : kept.nextPosition();
        return appendAt.apply(at).thenApply(result -> {
            if (exists && placeIsGone && result instanceof AppendResult.WrongPosition) {
                throw Problem.unknown(Response.Failure.PLACE_IS_GONE);
            }
            return exists && !placeIsGone && isPlaceGone(result)
                    ? new Outcome(false, kept.nextPosition())
                    : Streams.outcome(stream, at, result);
        });
    }

    private static boolean isPlaceGone(AppendResult result) {
        return result instanceof AppendResult.Unknown(String reason) && reason.equals(Response.Failure.PLACE_IS_GONE);
    }
}
