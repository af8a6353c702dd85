package io.streamlift.kurrent;

import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.grpc.OneMessage;
import io.streamlift.kurrent.grpc.Receiver;
import io.streamlift.kurrent.schema.DeleteAnswer;
import io.streamlift.kurrent.schema.DeleteRequest;
import io.streamlift.kurrent.schema.Target;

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
        Problem.afterChange(
                call,
                streams.delete(
                        stream,
                        expected,
                        forGood,
                        call.requester(call.begunNanos()).auditor()),
                outcome -> {
                    if (!outcome.accepted()) {
                        throw Problem.conflict(stream, expected, outcome.nextPosition());
                    }
                    call.finish(DeleteAnswer.newBuilder()
                            .setGlobalPosition(Wire.ZERO_POSITION)
                            .build());
                });
    }
}
