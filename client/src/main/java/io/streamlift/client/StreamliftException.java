package io.streamlift.client;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;

/** Why a read, a subscription or an operator's request failed. Appends say so with an {@link AppendResult} instead. */
public sealed class StreamliftException extends RuntimeException {
    /** An operator's request named a wave or a node that does not exist. Its code is {@link ErrorCode#INVALID}. */
    public static final class NotFound extends StreamliftException {
        NotFound(String message) {
            super(ErrorCode.INVALID, message);
        }
    }

    /** A change of retention or an import expected the stream to end elsewhere. Its code is {@link ErrorCode#INVALID}. */
    public static final class WrongPosition extends StreamliftException {
        private final long nextPosition;

        WrongPosition(long nextPosition) {
            super(ErrorCode.INVALID, "the stream's next position is " + nextPosition + ", which was not expected");
            this.nextPosition = nextPosition;
        }

        public long nextPosition() {
            return nextPosition;
        }
    }

    /** A change of retention expected the stream's record to have another epoch. Its code is {@link ErrorCode#INVALID}. */
    public static final class WrongEpoch extends StreamliftException {
        private final transient Kept present;

        WrongEpoch(Kept present) {
            super(ErrorCode.INVALID, "the stream's epoch is " + present.epoch() + ", which was not expected");
            this.present = present;
        }

        /** How the stream stands instead. */
        public Kept present() {
            return present;
        }
    }

    private final ErrorCode code;

    StreamliftException(ErrorCode code, String message) {
        super(message);
        this.code = code;
    }

    static StreamliftException of(Response.Failure failure) {
        return new StreamliftException(failure.code(), failure.message());
    }

    public ErrorCode code() {
        return code;
    }
}
