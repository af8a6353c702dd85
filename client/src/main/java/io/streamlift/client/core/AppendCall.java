package io.streamlift.client.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamName;
import java.util.function.Consumer;

/** An append. Every attempt carries the same event ids, which is what makes repeating it safe (P6). */
final class AppendCall extends StreamCall {

    private final long expected;
    private final EventBlock events;
    private final long importMillis;
    private final ImportedBirths births;
    private final int onlyInEpoch;

    AppendCall(
            StreamName stream,
            long expected,
            EventBlock events,
            long importMillis,
            ImportedBirths births,
            int onlyInEpoch,
            long deadlineMillis,
            Consumer<Response> caller) {
        super(stream, deadlineMillis, caller);
        this.expected = expected;
        this.events = events;
        this.importMillis = importMillis;
        this.births = births;
        this.onlyInEpoch = onlyInEpoch;
    }

    @Override
    Request attempt(Link link, long id) {
        int epoch = Math.max(route.epoch(), onlyInEpoch);
        return new Request.Append(id, stream, epoch, insist, expected, events, importMillis, births, onlyInEpoch);
    }

    @Override
    int weight() {
        return Response.Window.weightOf(events);
    }

    @Override
    int payloadBytes() {
        return events.sizeBytes();
    }

    @Override
    boolean hasEffect() {
        return true;
    }

    /** One with a short deadline still spends most of it on retries. */
    @Override
    long lastAttemptMillis() {
        return Math.min(LAST_ATTEMPT_MILLIS, (deadlineMillis - refusedMillis) / 10);
    }

    @Override
    void answered(Response response, Link link, Dispatcher dispatcher) {
        if (response instanceof Response.WrongPosition wrong && inDoubt && wrong.nextPosition() < expected) {
            // A stream that is past the position shuts out every attempt. One that is short of it may still grow to
            // meet an earlier attempt that is lingering somewhere.
            fail(
                    ErrorCode.UNKNOWN,
                    "the stream ends at " + wrong.nextPosition() + ", but an earlier attempt may yet be stored at "
                            + expected);
        } else if (response instanceof Response.Appended || response instanceof Response.WrongPosition) {
            finish(response);
        } else {
            failOn(response);
        }
    }
}
