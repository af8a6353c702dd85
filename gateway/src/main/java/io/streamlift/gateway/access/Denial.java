package io.streamlift.gateway.access;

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
        /** This node cannot tell: the token is newer than what it knows, or its lease has ended. Retry, at best elsewhere. */
        UNSURE,
        /** This node cannot take the request now, whoever sent it. Nothing was changed. Retry. */
        REFUSED,
        /** The token has used what it may for now. Nothing was changed. Retry after {@link Denial#retryAfterSeconds}. */
        LIMITED
    }

    private final Kind kind;

    private final long retryAfterSeconds;

    Denial(Kind kind, String message) {
        this(kind, message, 0);
    }

    private Denial(Kind kind, String message, long retryAfterSeconds) {
        super(message, null, false, false);
        this.kind = kind;
        this.retryAfterSeconds = retryAfterSeconds;
    }

    static Denial limited(String reason, long forNanos) {
        return new Denial(Kind.LIMITED, reason, Math.ceilDiv(forNanos, 1_000_000_000));
    }

    public static Denial refused(String reason) {
        return new Denial(Kind.REFUSED, reason);
    }

    /** For a token that was good when the node's {@link TokenLease} ended. */
    static Denial unleased() {
        return new Denial(
                Kind.UNSURE,
                "this node has reached neither the registry nor most other nodes for " + TokenLease.MILLIS / 1_000
                        + " s, so it cannot tell which tokens have been revoked");
    }

    /** The denial that a future failed with, however it was wrapped. */
    public static Denial in(Throwable failure) {
        return (Denial) (failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure);
    }

    public String reason() {
        return requireNonNull(getMessage());
    }

    public long retryAfterSeconds() {
        return retryAfterSeconds;
    }

    public Kind kind() {
        return kind;
    }
}
