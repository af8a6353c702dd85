package io.streamlift.server.access;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletionException;

/** Why a request is not served. The message is fit to show to whoever sent it. */
public final class Denial extends RuntimeException {
    /** What the caller should do about it. */
    public enum Kind {
        /** There is no token, or a wrong or revoked one. */
        UNIDENTIFIED,
        /** The token is good, but not for this. */
        FORBIDDEN,
        /** The token is newer than what this node knows, and the registry is silent. Retry. */
        UNSURE
    }

    private final Kind kind;

    Denial(Kind kind, String message) {
        super(message, null, false, false);
        this.kind = kind;
    }

    /** The denial that a future failed with, however it was wrapped. */
    public static Denial in(Throwable failure) {
        return (Denial) (failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure);
    }

    public String reason() {
        return requireNonNull(getMessage());
    }

    public Kind kind() {
        return kind;
    }
}
