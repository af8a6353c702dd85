package io.streamlift.kurrent;

import com.google.protobuf.MessageLite;
import io.streamlift.client.StreamliftException;
import io.streamlift.gateway.access.Denial;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.grpc.CallException;
import io.streamlift.kurrent.grpc.Status;
import io.streamlift.kurrent.schema.BatchAnswer;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Response;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * Every error, in the two forms that stock clients recognise: the end of a call, and one answer of a BatchAppend.
 *
 * <p>None is UNAVAILABLE, INTERNAL or DATA_LOSS. Clients take those for a bad node and drop its connection, with all
 * their subscriptions, when the trouble is with one stream.
 */
final class Problem extends CallException {
    private static final String DETAIL_TYPES = "type.googleapis.com/event_store.client.";

    /** A kind that clients do not know, so that they show the message. Of their "Unknown" they show nothing. */
    private static final String OWN = "Streamlift";

    private final BatchAnswer.Detail detail;

    private Problem(Status status, String message, Map<String, String> trailers, String kind, MessageLite detail) {
        super(status, message, trailers);
        this.detail = BatchAnswer.Detail.newBuilder()
                .setType(DETAIL_TYPES + kind)
                .setContent(detail.toByteString())
                .build();
    }

    private Problem(Status status, String message, String kind) {
        this(status, message, Map.of(), kind, Wire.NOTHING);
    }

    static Problem malformed(String message) {
        MessageLite detail =
                BatchAnswer.Malformed.newBuilder().setMessage(message).build();
        return new Problem(Status.INVALID_ARGUMENT, message, Map.of(), "BadRequest", detail);
    }

    static Problem unsupported(String what) {
        return new Problem(Status.UNIMPLEMENTED, "Streamlift serves a subset of KurrentDB's API, without " + what, OWN);
    }

    static Problem tooLarge(String message) {
        return new Problem(
                Status.INVALID_ARGUMENT,
                message,
                Map.of(
                        "exception",
                        "maximum-append-size-exceeded",
                        "maximum-append-size",
                        Integer.toString(Limits.MAX_APPEND_BYTES)),
                "MaximumAppendSizeExceeded",
                BatchAnswer.TooLarge.newBuilder()
                        .setLimitBytes(Limits.MAX_APPEND_BYTES)
                        .build());
    }

    static Problem conflict(String stream, Expectation expected, long nextPosition) {
        return new Problem(
                Status.FAILED_PRECONDITION,
                expected.asText(stream, nextPosition),
                expected.asTrailers(stream, nextPosition),
                "WrongExpectedVersion",
                expected.asBatchConflict(nextPosition));
    }

    static Problem unidentified() {
        return denied(Status.UNAUTHENTICATED, "this cluster needs a valid token, as the password or as a bearer's");
    }

    static Problem forbidden(String reason) {
        return denied(Status.PERMISSION_DENIED, reason);
    }

    static Problem refused(String reason) {
        return new Problem(Status.ABORTED, "nothing was changed; try again: " + reason, "Timeout");
    }

    static Problem unknown(String reason) {
        return new Problem(
                Status.DEADLINE_EXCEEDED, "the outcome is unknown; repeat the very same request: " + reason, "Timeout");
    }

    /** The Python client knows this error by the words "is deleted". */
    static Problem deleted(String stream) {
        return new Problem(
                Status.FAILED_PRECONDITION,
                "Event stream '" + stream + "' is deleted.",
                Map.of("exception", "stream-deleted", "stream-name", stream),
                "StreamDeleted",
                Wire.NOTHING);
    }

    static Problem lost(String reason) {
        return new Problem(Status.FAILED_PRECONDITION, reason, OWN);
    }

    static Problem from(Throwable thrown) {
        return about("", thrown);
    }

    static Problem about(String stream, Throwable thrown) {
        return switch (cause(thrown)) {
            case Problem problem -> problem;
            case Denial denial -> translate(denial);
            case StreamliftException failure -> translate(stream, failure);
            case Throwable other -> {
                CallException ending = CallException.of(other);
                yield new Problem(ending.status(), String.valueOf(ending.getMessage()), OWN);
            }
        };
    }

    static Throwable cause(Throwable thrown) {
        return thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
    }

    /** Goes on with the result on the call's thread. A failure, of either, ends the call. */
    static <T> void orElse(Call call, CompletableFuture<T> result, Consumer<T> then) {
        await(call, result, () -> {}, then);
    }

    /** The same for a change that has been begun. Until it has an outcome, the call can end only as unknown. */
    static <T> void afterChange(Call call, CompletableFuture<T> change, Consumer<T> then) {
        call.changeBegun();
        await(call, change, call::changeEnded, then);
    }

    private static <T> void await(Call call, CompletableFuture<T> awaited, Runnable first, Consumer<T> then) {
        Runnable endWait = call.beginWait();
        var _ = awaited.whenCompleteAsync(
                (result, failure) -> {
                    endWait.run();
                    first.run();
                    try {
                        if (failure == null) {
                            then.accept(result);
                        } else {
                            call.fail(from(failure));
                        }
                    } catch (RuntimeException e) {
                        call.fail(from(e));
                    }
                },
                call.thread());
    }

    /** Whether it is unknown only because the event at the expected position has been freed. */
    boolean isPlaceGone() {
        return String.valueOf(getMessage()).endsWith(Response.Failure.PLACE_IS_GONE);
    }

    BatchAnswer.Problem asBatchAnswer() {
        return BatchAnswer.Problem.newBuilder()
                .setCode(status().code())
                .setMessage(String.valueOf(getMessage()))
                .setDetail(detail)
                .build();
    }

    private static Problem denied(Status status, String message) {
        return new Problem(status, message, Map.of("exception", "access-denied"), "AccessDenied", Wire.NOTHING);
    }

    private static Problem translate(Denial denial) {
        return switch (denial.kind()) {
            case UNIDENTIFIED -> unidentified();
            case FORBIDDEN -> forbidden(denial.reason());
            case UNSURE, REFUSED -> refused(denial.reason());
            case LIMITED ->
                new Problem(
                        Status.RESOURCE_EXHAUSTED,
                        "nothing was changed; try again in " + denial.retryAfterSeconds() + " s: " + denial.reason(),
                        OWN);
        };
    }

    private static Problem translate(String stream, StreamliftException failure) {
        String message = String.valueOf(failure.getMessage());
        return switch (failure.code()) {
            case INVALID, NO_SUCH_STREAM -> malformed(message);
            case TOO_LARGE -> tooLarge(message);
            case DENIED -> forbidden(message);
            case DELETED -> deleted(stream);
            case LOST -> lost(message);
            case REFUSED -> refused(message);
            case UNKNOWN -> unknown(message);
        };
    }
}
