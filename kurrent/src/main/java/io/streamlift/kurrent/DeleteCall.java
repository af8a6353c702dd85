package io.streamlift.kurrent;

import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.grpc.OneMessage;
import io.streamlift.kurrent.grpc.Receiver;
import io.streamlift.kurrent.schema.DeleteAnswer;
import io.streamlift.kurrent.schema.DeleteRequest;
import io.streamlift.kurrent.schema.Target;
import java.util.concurrent.CompletableFuture;

/** Delete, after which a stream can be written again, and Tombstone, after which it cannot. */
final class DeleteCall {
    private DeleteCall() {}

    static Receiver start(Call call, Streams streams, boolean forGood) {
        return new OneMessage<>(
                DeleteRequest.parser(),
                // One that was held up on its way, and whose caller has given up, must not take later events.
                request -> call.unlessCancelled(
                        () -> delete(call, streams.forChangeIn(call), request.getTarget(), forGood)));
    }

    private static void delete(Call call, Streams streams, Target target, boolean forGood) {
        String stream = Wire.stream(target.getStream());
        if (Metadata.isKeptIn(stream)) {
            throw Problem.unsupported("deleting metadata; set it to {} instead");
        }
        Expectation expected = Expectation.of(target);
        CompletableFuture<Streams.Outcome> deletion = streams.delete(stream, expected, forGood);
        Problem.afterChange(call, forGood ? withItsMetadata(streams, stream, deletion) : deletion, outcome -> {
            if (!outcome.accepted()) {
                throw Problem.conflict(stream, expected, outcome.nextPosition());
            }
            call.finish(DeleteAnswer.newBuilder()
                    .setGlobalPosition(Wire.ZERO_POSITION)
                    .build());
        });
    }

    /** Also when the stream turns out to be gone already, so that a retry finishes what the first call began. */
    private static CompletableFuture<Streams.Outcome> withItsMetadata(
            Streams streams, String stream, CompletableFuture<Streams.Outcome> deletion) {
        return deletion.handle((outcome, failure) -> failure == null
                        ? outcome.accepted()
                        : Problem.from(failure).saysDeleted())
                .thenCompose(gone -> !gone
                        ? deletion
                        : Metadata.delete(streams.client(), stream)
                                .handle((_, failure) -> {
                                    if (failure == null
                                            || Problem.about(stream, failure).saysDeleted()) {
                                        return true;
                                    }
                                    throw Problem.unknown("the stream is deleted, but perhaps not its metadata");
                                })
                                .thenCompose(_ -> deletion));
    }
}
