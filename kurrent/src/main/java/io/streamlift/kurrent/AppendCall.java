package io.streamlift.kurrent;

import com.google.protobuf.InvalidProtocolBufferException;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.grpc.Receiver;
import io.streamlift.kurrent.schema.AppendAnswer;
import io.streamlift.kurrent.schema.AppendPart;
import org.jspecify.annotations.Nullable;

/** One append. Nothing is stored unless the caller sends all of it. */
final class AppendCall implements Receiver {
    private final Call call;
    private final Streams streams;
    private @Nullable Draft draft;

    AppendCall(Call call, Streams streams) {
        this.call = call;
        this.streams = streams;
    }

    @Override
    public void message(byte[] encoded) throws InvalidProtocolBufferException {
        EventsMessage message = new EventsMessage(encoded, AppendPart.EVENT_FIELD_NUMBER);
        AppendPart part = message.rest(AppendPart.parser());
        if (draft == null && part.hasTarget() && !message.hasEvents()) {
            draft = new Draft(call, part.getTarget());
        } else if (draft != null && !part.hasTarget() && message.hasEvents()) {
            message.addEventsTo(draft);
        } else {
            throw outOfOrder();
        }
    }

    @Override
    public void sentAll() {
        if (draft == null) {
            throw outOfOrder();
        }
        Draft whole = draft;
        Expectation expected = Expectation.of(whole.target());
        // P1: only the end of the call says that no event is missing.
        call.unlessCancelled(() -> submit(whole, expected));
    }

    private void submit(Draft whole, Expectation expected) {
        whole.markWhole(streams.caller().quota());
        Problem.afterChange(call, whole.submit(streams.forChangeIn(call)), outcome -> {
            AppendAnswer.Builder answer = AppendAnswer.newBuilder();
            if (outcome.accepted()) {
                call.noteServed();
                answer.setWritten(Wire.written(outcome.nextPosition()));
            } else {
                answer.setConflict(expected.asConflict(outcome.nextPosition()));
            }
            call.finish(answer.build());
        });
    }

    private static Problem outOfOrder() {
        return Problem.malformed("an append is its options, and then its events");
    }
}
