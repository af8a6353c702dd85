package io.streamlift.kurrent;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.AppendResult;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** KurrentDB's rules for a stream, in terms of the Java client's requests, for one caller. */
record Streams(StreamliftClient client, Pass pass) {
    /** For a caller that sets no deadline, or a longer one. */
    static final Duration MAX_PATIENCE = Duration.ofSeconds(60);

    /** Whether the stream was as expected, and where it ends now. */
    record Outcome(boolean accepted, long nextPosition) {}

    /**
     * Retries for as long as the caller waits, which holds an append through a promotion or a failover. The last
     * twentieth is left for the answer to travel, since ours says more than the caller's own timeout would.
     */
    Streams within(Optional<Duration> timeout) {
        long millis = timeout.orElse(MAX_PATIENCE).toMillis();
        return new Streams(
                client.withDeadline(Duration.ofMillis(Math.clamp(millis - millis / 20, 1, MAX_PATIENCE.toMillis()))),
                pass);
    }

    void require(Right right, String stream) {
        if (!pass.allows(right, stream)) {
            throw Problem.forbidden(
                    "the token has no " + right.name().toLowerCase(Locale.ROOT) + " right on '" + stream + "'");
        }
    }

    CompletableFuture<Outcome> append(String stream, Expectation expected, List<Event> events) {
        require(Right.APPEND, stream);
        if (!events.isEmpty() && !expected.someEvent()) {
            return write(stream, expected, events);
        }
        return end(stream)
                .thenCompose(end -> events.isEmpty() || !expected.isMetBy(end)
                        ? completedFuture(new Outcome(expected.isMetBy(end), end))
                        : write(stream, expected, events));
    }

    /** The position after the stream's last event, or 0. */
    CompletableFuture<Long> end(String stream) {
        return read(stream, StreamliftClient.END, 1, true)
                .thenApply(last ->
                        last.map(events -> events.getFirst().position() + 1).orElse(0L));
    }

    /** Empty if there is no such stream. */
    CompletableFuture<Optional<List<StoredEvent>>> read(String stream, long from, int limit, boolean backward) {
        return (backward ? client.readBackward(stream, from, limit) : client.read(stream, from, limit))
                .thenApply(Optional::of)
                .exceptionally(failure -> {
                    if (Problem.cause(failure) instanceof StreamliftException e
                            && e.code() == ErrorCode.NO_SUCH_STREAM) {
                        return Optional.empty();
                    }
                    throw Problem.from(failure);
                });
    }

    private CompletableFuture<Outcome> write(String stream, Expectation expected, List<Event> events) {
        return client.append(stream, expected.nextPosition(), events).thenApply(result -> switch (result) {
            case AppendResult.Appended(long _, long next) -> new Outcome(true, next);
            case AppendResult.WrongPosition(long next) -> new Outcome(false, next);
            case AppendResult.Refused(String reason) -> throw Problem.refused(reason);
            case AppendResult.Unknown(String reason) -> throw Problem.unknown(reason);
            case AppendResult.Denied(String reason) -> throw Problem.forbidden(reason);
            case AppendResult.Deleted _ -> throw Problem.deleted(stream);
            case AppendResult.Lost(String reason) -> throw Problem.lost(reason);
            case AppendResult.Invalid(String reason, boolean tooLarge) ->
                throw tooLarge ? Problem.tooLarge(reason) : Problem.malformed(reason);
        });
    }
}
