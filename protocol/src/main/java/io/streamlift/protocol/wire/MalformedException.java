package io.streamlift.protocol.wire;

/** Bytes from a network or a disk that do not decode. The only exception a decoder may throw. */
public sealed class MalformedException extends RuntimeException permits UnsupportedFormatException {
    public MalformedException(String message) {
        super(message);
    }
}
