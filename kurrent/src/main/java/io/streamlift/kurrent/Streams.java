package io.streamlift.kurrent;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Kept;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.gateway.access.Auditor;
import io.streamlift.gateway.access.Caller;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * KurrentDB's rules for a stream, in terms of the Java client's requests, for one caller. To KurrentDB a stream whose
 * events have all been deleted does not exist, though its numbering goes on.
 */
record Streams(StreamliftClient client, Caller caller) {
    /** For a caller that sets no deadline, or a longer one. */
    static final Duration MAX_PATIENCE = Duration.ofSeconds(60);

    /** Whether the stream was as expected, and where it ends now; 0 if it does not exist. */
    record Outcome(boolean accepted, long nextPosition) {}

    static boolean exists(Kept kept) {
        return Request.isAsExpected(Request.STREAM_EXISTS, kept.retention(), kept.nextPosition());
    }

    /**
     * Retries for as long as the caller waits, which holds an append through a promotion or a failover. The last
     * twentieth is left for the answer to travel, since ours says more than the caller's own timeout would.
     */
    Streams within(Optional<Duration> timeout) {
        return new Streams(client.withDeadline(patience(timeout)), caller);
    }

    static Duration patience(Optional<Duration> timeout) {
        long millis = timeout.orElse(MAX_PATIENCE).toMillis();
        return Duration.ofMillis(Math.clamp(millis - millis / 20, 1, MAX_PATIENCE.toMillis()));
    }

    /** For a change that has just become whole. Its time runs from when its call began to reach this machine. */
    Streams forChangeIn(Call call) {
        Duration patience = call.timeout()
                .filter(given -> given.compareTo(MAX_PATIENCE) < 0)
                .orElse(MAX_PATIENCE);
        long dueNanos = call.begunNanos() + patience.toNanos();
        if (System.nanoTime() - dueNanos >= 0) {
            throw Problem.refused("its deadline passed before it could be started");
        }
        return forChangeIn(call, call.begunNanos(), dueNanos);
    }

    /** No step of the change, which began to arrive at the first time, is attempted after the second, or once the caller has given up. */
    Streams forChangeIn(Call call, long begunNanos, long dueNanos) {
        return new Streams(
                call.requester(begunNanos).until(caller::hasLostAccess).forChangeUntil(client, dueNanos), caller);
    }

    void require(Right right, String stream) {
        if (!caller.may(right, stream)) {
            throw Problem.forbidden(
                    "the token has no " + right.name().toLowerCase(Locale.ROOT) + " right on '" + stream + "'");
        }
    }

    CompletableFuture<Outcome> append(String stream, Expectation expected, List<Event> events) {
        require(Right.APPEND, stream);
        if (events.isEmpty()) {
            return kept(stream).thenApply(kept -> outcome(expected.isMetBy(kept), kept));
        }
        return expected.nextPosition() == 0
                ? new NoStreamAppend(stream, at -> client.append(stream, at, events), () -> kept(stream)).run()
                : write(stream, expected.nextPosition(), events);
    }

    CompletableFuture<Outcome> delete(String stream, Expectation expected, boolean forGood, Auditor auditor) {
        require(Right.ADMIN, stream);
        if (expected.nextPosition() == StreamliftClient.ANY_POSITION && !forGood) {
            // A plain deletion spares the appends that race with it, and one of those may expect the stream to exist.
            return deleteAt(stream, StreamliftClient.STREAM_EXISTS, false, auditor)
                    .thenCompose(outcome -> outcome.accepted() ? completedFuture(outcome) : deleteNothing(stream));
        }
        // The leader checks the condition again. "No stream" goes as the end that was seen: only an append could undo
        // it.
        return kept(stream)
                .thenCompose(kept -> expected.isMetBy(kept)
                        ? deleteAt(
                                stream,
                                expected.nextPosition() == 0 ? kept.nextPosition() : expected.nextPosition(),
                                forGood,
                                auditor)
                        : completedFuture(outcome(false, kept)));
    }

    CompletableFuture<Kept> kept(String stream) {
        var kept = Metadata.isKeptIn(stream)
                ? Metadata.kept(client, Metadata.ownerOf(stream))
                : client.retention(stream).get();
        return kept.exceptionally(failure -> {
            throw Problem.about(stream, failure);
        });
    }

    /** No events also if there is no such stream. */
    CompletableFuture<List<StoredEvent>> read(String stream, long from, int limit, boolean backward) {
        var page = Metadata.isKeptIn(stream)
                ? new MetadataRead(client, Metadata.ownerOf(stream), from, limit, backward).run()
                : backward ? client.readBackward(stream, from, limit) : client.read(stream, from, limit);
        return page.exceptionally(failure -> {
            if (Problem.cause(failure) instanceof StreamliftException e && e.code() == ErrorCode.NO_SUCH_STREAM) {
                return List.of();
            }
            throw Problem.about(stream, failure);
        });
    }

    private CompletableFuture<Outcome> deleteAt(String stream, long expected, boolean forGood, Auditor auditor) {
        var keeper = client.retention(stream).expecting(expected);
        return (forGood ? auditor.deleteForGood(caller, stream, keeper::deleteForGood) : keeper.delete())
                .thenApply(left -> outcome(true, left))
                .exceptionally(failure -> {
                    if (Problem.cause(failure) instanceof StreamliftException.WrongPosition wrong) {
                        return conflict(expected, wrong.nextPosition());
                    }
                    throw Problem.about(stream, failure);
                });
    }

    /** The stream does not exist, but a deletion that is answered must still shut out earlier changes. */
    private CompletableFuture<Outcome> deleteNothing(String stream) {
        return client.retention(stream).truncateBefore(0).handle((_, failure) -> {
            if (failure != null) {
                throw Problem.about(stream, failure);
            }
            return new Outcome(true, 0);
        });
    }

    private CompletableFuture<Outcome> write(String stream, long expected, List<Event> events) {
        return client.append(stream, expected, events).thenApply(result -> outcome(stream, expected, result));
    }

    static Outcome outcome(String stream, long expected, AppendResult result) {
        return switch (result) {
            case AppendResult.Appended(long _, long next) -> new Outcome(true, next);
            case AppendResult.WrongPosition(long next) -> conflict(expected, next);
            case AppendResult.Refused(String reason) -> throw Problem.refused(reason);
            case AppendResult.Unknown(String reason) -> throw Problem.unknown(reason);
            case AppendResult.Denied(String reason) -> throw Problem.forbidden(reason);
            case AppendResult.Deleted _ -> throw Problem.deleted(stream);
            case AppendResult.Lost(String reason) -> throw Problem.lost(reason);
            case AppendResult.Invalid(String reason, boolean tooLarge) ->
                throw tooLarge ? Problem.tooLarge(reason) : Problem.malformed(reason);
        };
    }

    private static Outcome conflict(long expected, long nextPosition) {
        return new Outcome(false, expected == StreamliftClient.STREAM_EXISTS ? 0 : nextPosition);
    }

    private static Outcome outcome(boolean accepted, Kept kept) {
        return new Outcome(accepted, exists(kept) ? kept.nextPosition() : 0);
    }
}
