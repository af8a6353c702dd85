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
    /** Each deleted position costs a request. With more of them than this, the answer is "unknown". */
    private static final int MAX_SEARCHED = 32;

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
     * deletion left it. Only the leader can tell, by their ids, so it is asked again.
     */
    private CompletableFuture<Outcome> recreate(Kept kept, boolean placeIsGone) {
        boolean exists = Streams.exists(kept);
        long at = exists ? kept.retention().firstPosition() : kept.nextPosition();
        return write(at).thenCompose(again -> {
            if (again.accepted()) {
                return completedFuture(again);
            }
            if (exists && (placeIsGone || at > MAX_SEARCHED)) {
                throw Problem.unknown(Response.Failure.PLACE_IS_GONE);
            }
            return exists ? searchBelow(at, new Outcome(false, kept.nextPosition())) : completedFuture(again);
        });
    }

    /**
     * An earlier deletion may have left the stream at any lower position, and nothing records which. So the conflict stands
     * only if the leader finds another's event at each. None of these appends can be stored, since the stream is past them.
     */
    private CompletableFuture<Outcome> searchBelow(long position, Outcome conflict) {
        return position <= 1
                ? completedFuture(conflict)
                : write(position - 1)
                        .thenCompose(found ->
                                found.accepted() ? completedFuture(found) : searchBelow(position - 1, conflict));
    }

    private CompletableFuture<Outcome> write(long expected) {
        return appendAt.apply(expected).thenApply(result -> Streams.outcome(stream, expected, result));
    }
}
