package io.streamlift.protocol.wire;

/** Bytes from a network or a disk that do not decode. The only exception a decoder may throw. */
public final class MalformedException extends RuntimeException {
    public MalformedException(String message) {
        super(message);
    }
}
