package io.streamlift.client.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.function.Consumer;

/** Asks a stream's leader what a backup needs to know. A stream that does not exist counts as empty. */
final class SurveyCall extends StreamCall {
    private final int leastEpoch;

    SurveyCall(StreamName stream, int leastEpoch, long deadlineMillis, Consumer<Response> caller) {
        super(stream, deadlineMillis, caller);
        this.leastEpoch = leastEpoch;
    }

    @Override
    Request attempt(Link link, long id) {
        return Request.Retain.question(
                id, stream, Math.max(route.epoch(), leastEpoch), insist, Request.Retain.Intent.SURVEYS);
    }

    @Override
    boolean isRead() {
        return true;
    }

    @Override
    void answered(Response response, Link link, Dispatcher dispatcher) {
        if (response instanceof Response.Surveyed stale && stale.record().epoch() < leastEpoch) {
            dispatcher.retryAfterPause(this, "the stream's leader has yet to learn its latest record");
        } else if (response instanceof Response.Surveyed) {
            finish(response);
        } else {
            failOn(response);
        }
    }

    @Override
    void rejected(Response.Failure failure, Dispatcher dispatcher) {
        if (failure.code() == ErrorCode.NO_SUCH_STREAM) {
            finish(new Response.Surveyed(0, StreamRecord.NONE, 0, 0, 0, List.of(), GoneIds.NONE));
        } else {
            super.rejected(failure, dispatcher);
        }
    }
}
