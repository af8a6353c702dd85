package io.streamlift.client.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.function.Consumer;

/** Asks a stream's leader how the times of its events lie. A stream that does not exist counts as empty. */
final class TimesCall extends StreamCall {
    TimesCall(StreamName stream, long deadlineMillis, Consumer<Response> caller) {
        super(stream, deadlineMillis, caller);
    }

    @Override
    Request attempt(Link link, long id) {
        return Request.Retain.question(id, stream, route.epoch(), insist, Request.Retain.Intent.ASKS_FOR_TIMES);
    }

    @Override
    boolean isRead() {
        return true;
    }

    @Override
    void answered(Response response, Link link, Dispatcher dispatcher) {
        if (response instanceof Response.Times) {
            finish(response);
        } else {
            failOn(response);
        }
    }

    @Override
    void rejected(Response.Failure failure, Dispatcher dispatcher) {
        if (failure.code() == ErrorCode.NO_SUCH_STREAM) {
            finish(new Response.Times(0, 0, 0, List.of()));
        } else {
            super.rejected(failure, dispatcher);
        }
    }
}
