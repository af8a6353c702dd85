package io.streamlift.client;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamName;
import java.util.concurrent.CompletableFuture;

/**
 * The calls on one stream that a backup, a restore or an import needs. Events stay encoded, with their times. The futures fail with a
 * {@link StreamliftException}.
 */
public final class Transfer {
    private final StreamliftClient client;
    private final StreamName stream;

    Transfer(StreamliftClient client, StreamName stream) {
        this.client = client;
        this.stream = stream;
    }

    /** The stream's record, and the range of positions that it keeps, from its leader. */
    public CompletableFuture<Response.Retained> state() {
        return client.call(
                stream,
                0,
                (core, timeout, to) -> core.retain(stream, Request.ANY_POSITION, RetentionChange.NONE, timeout, to),
                answer -> Answers.expect(Response.Retained.class, answer));
    }

    /** As {@link #state}, with the size and the measured ages of its events. */
    public CompletableFuture<Response.Surveyed> survey() {
        return survey(0);
    }

    /** The same, from a leader that has the record of that epoch or a later one. Asking makes it, and a majority, learn that. */
    public CompletableFuture<Response.Surveyed> survey(int leastEpoch) {
        return client.call(
                stream,
                0,
                (core, timeout, to) -> core.survey(stream, leastEpoch, timeout, to),
                answer -> Answers.expect(Response.Surveyed.class, answer));
    }

    /** One page of about 1 MiB, or up to 6 around a large append. If the first events are gone, it begins at the first that is kept, and may end beyond the range. */
    public CompletableFuture<Response.Page> read(long from, long toExclusive) {
        if (from < 0 || toExclusive <= from) {
            return CompletableFuture.failedFuture(
                    new StreamliftException(ErrorCode.INVALID, "cannot read from " + from + " to " + toExclusive));
        }
        return page(from, (int) Math.min(toExclusive - from, Limits.MAX_READ_EVENTS), false);
    }

    CompletableFuture<Response.Times> times() {
        return client.call(
                stream,
                0,
                (core, timeout, to) -> core.times(stream, timeout, to),
                answer -> Answers.expect(Response.Times.class, answer));
    }

    CompletableFuture<Response.Page> page(long from, int limit, boolean backward) {
        return client.call(
                stream,
                0,
                (core, timeout, to) -> core.read(stream, from, limit, backward, 1, timeout, to),
                answer -> Answers.expect(Response.Page.class, answer));
    }

    /**
     * Appends events that keep their own times, which needs the admin right on the stream. It fails with {@link
     * StreamliftException.WrongPosition} unless the stream ends at the position, or has events with these very ids there.
     */
    public CompletableFuture<Response.Appended> importEvents(long position, EventBlock events) {
        return importEvents(position, events, ImportedBirths.NONE);
    }

    /** The same, for events whose ages do not count from their times, because a wrong clock stamped them. */
    public CompletableFuture<Response.Appended> importEvents(long position, EventBlock events, ImportedBirths births) {
        if (events.sizeBytes() > Limits.MAX_APPEND_BYTES) {
            return CompletableFuture.failedFuture(new StreamliftException(
                    ErrorCode.TOO_LARGE, "an append takes " + Limits.MAX_APPEND_BYTES + " bytes at most"));
        }
        long nowMillis = Math.max(1, System.currentTimeMillis());
        return client.call(
                stream,
                events.sizeBytes(),
                (core, timeout, to) -> core.append(stream, position, events, nowMillis, births, timeout, to),
                answer -> {
                    if (answer instanceof Response.WrongPosition wrong) {
                        throw new StreamliftException.WrongPosition(wrong.nextPosition());
                    }
                    return Answers.expect(Response.Appended.class, answer);
                });
    }
}
