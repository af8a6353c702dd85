package io.streamlift.kurrent.grpc;

import com.google.protobuf.InvalidProtocolBufferException;

/** Hears what the caller sends in one call. Whatever it throws ends the call. */
public interface Receiver {
    /** Ample for a message that carries no events. */
    int SMALL_MESSAGE_BYTES = 4 << 10;

    /** A message that declares a greater length ends the call, before any of it is kept. */
    default int maxMessageBytes() {
        return SMALL_MESSAGE_BYTES;
    }

    void message(byte[] encoded) throws InvalidProtocolBufferException;

    /** The caller has sent all that it will. */
    void sentAll();
}
