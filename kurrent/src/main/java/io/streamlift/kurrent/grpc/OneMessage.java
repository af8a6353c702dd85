package io.streamlift.kurrent.grpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.function.Consumer;

/** Receives a call whose caller sends exactly one message. */
public final class OneMessage<T> implements Receiver {
    private final Parser<T> parser;
    private final Consumer<T> serve;
    private boolean received;

    public OneMessage(Parser<T> parser, Consumer<T> serve) {
        this.parser = parser;
        this.serve = serve;
    }

    @Override
    public void message(byte[] encoded) throws InvalidProtocolBufferException {
        if (received) {
            throw new CallException(Status.INVALID_ARGUMENT, "this method takes one message, not more");
        }
        received = true;
        serve.accept(parser.parseFrom(encoded));
    }

    @Override
    public void sentAll() {
        if (!received) {
            throw new CallException(Status.INVALID_ARGUMENT, "this method needs a message");
        }
    }
}
