package io.streamlift.client.core;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.StreamName;
import java.util.function.Consumer;

/** Asks a stream's leader for the ids of events that are gone, for a mirror. */
final class GoneIdsCall extends StreamCall {
    private final long from;

    GoneIdsCall(StreamName stream, long from, long deadlineMillis, Consumer<Response> caller) {
        super(stream, deadlineMillis, caller);
        this.from = from;
    }

    @Override
    Request attempt(Link link, long id) {
        return new Request.Retain(
                id,
                stream,
                route.epoch(),
                insist,
                Request.Retain.ONLY_ASK,
                from,
                Retention.EVERYTHING,
                false,
                null,
                Request.Retain.Intent.ASKS_FOR_GONE_IDS);
    }

    @Override
    boolean isRead() {
        return true;
    }

    @Override
    void answered(Response response, Link link, Dispatcher dispatcher) {
        if (response instanceof Response.Page) {
            finish(response);
        } else {
            failOn(response);
        }
    }
}
