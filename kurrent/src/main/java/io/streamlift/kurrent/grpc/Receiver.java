package io.streamlift.kurrent.grpc;

import com.google.protobuf.InvalidProtocolBufferException;

/** Hears what the caller sends in one call. Whatever it throws ends the call. */
public interface Receiver {
    void message(byte[] encoded) throws InvalidProtocolBufferException;

    /** The caller has sent all that it will. */
    void sentAll();
}
