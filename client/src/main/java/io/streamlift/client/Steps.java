package io.streamlift.client;

import io.streamlift.protocol.client.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Lets the requests of one operation share the client's deadline, counted from now. */
final class Steps {
    private final StreamliftClient client;
    private final long dueNanos;

    Steps(StreamliftClient client) {
        this.client = client;
        dueNanos = System.nanoTime() + client.deadline().toNanos();
    }

    /** The client for the next request, with the time that is left. */
    StreamliftClient client() {
        return client.withDeadline(Duration.ofMillis(Math.max(1, leftMillis())));
    }

    boolean isOverdue() {
        return leftMillis() <= 0;
    }

    /** How a request failed, whether or not a later stage has wrapped its exception. */
    static ErrorCode codeOf(Throwable failure) {
        return causeOf(failure) instanceof StreamliftException known ? known.code() : ErrorCode.UNKNOWN;
    }

    static Throwable causeOf(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    private long leftMillis() {
        return TimeUnit.NANOSECONDS.toMillis(dueNanos - System.nanoTime());
    }
}
