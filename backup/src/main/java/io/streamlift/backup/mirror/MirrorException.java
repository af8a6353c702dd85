package io.streamlift.backup.mirror;

import java.util.concurrent.CompletionException;

/** Why a mirror, or one step of it, cannot go on. The message is for the operator. */
public final class MirrorException extends RuntimeException {
    enum Kind {
        /** A cluster did not answer, or refused. Trying again may help. */
        PASSING,
        /** The standby's stream is not as the source's, and cannot be made so. */
        DIVERGED,
        /** The mirror must stop. */
        FATAL
    }

    private final Kind kind;

    private MirrorException(Kind kind, String message) {
        super(message, null, false, false);
        this.kind = kind;
    }

    static MirrorException passing(String message) {
        return new MirrorException(Kind.PASSING, message);
    }

    static MirrorException diverged(String message) {
        return new MirrorException(Kind.DIVERGED, message);
    }

    static MirrorException fatal(String message) {
        return new MirrorException(Kind.FATAL, message);
    }

    /** Any other exception is a bug, and so is fatal. */
    static Kind kindOf(Throwable failure) {
        return causeOf(failure) instanceof MirrorException known ? known.kind : Kind.FATAL;
    }

    static Throwable causeOf(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
