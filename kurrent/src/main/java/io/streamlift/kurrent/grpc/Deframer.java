package io.streamlift.kurrent.grpc;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.streamlift.protocol.budget.Budget;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;

/** Cuts a call's bytes into messages. Each has a byte that says whether it is compressed, and a length, before it. */
final class Deframer {
    static final int PREFIX_BYTES = 5;

    private static final byte[] EMPTY = {};

    private final Budget.Share memory;
    private final ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
    private byte[] message = EMPTY;
    private int filled;

    Deframer(Budget.Share memory) {
        this.memory = memory;
    }

    /** Takes bytes up to the end of one message at most, and hands that on if it is whole. */
    void take(ByteBuf in, Receiver receiver) throws InvalidProtocolBufferException {
        while (prefix.hasRemaining()) {
            if (!in.isReadable()) {
                return;
            }
            prefix.put(in.readByte());
        }
        int length = declaredLength(receiver.maxMessageBytes());
        int count = Math.min(length - filled, in.readableBytes());
        if (filled + count > message.length) {
            // Grown as bytes arrive, since a declared length costs the caller nothing.
            int capacity = Math.min(length, 2 * (filled + count));
            if (!memory.hold(capacity - message.length)) {
                return;
            }
            message = Arrays.copyOf(message, capacity);
        }
        in.readBytes(message, filled, count);
        filled += count;
        if (filled == length) {
            byte[] whole = message;
            reset();
            receiver.message(whole);
        } else if (count > 0) {
            // Each part counts as progress, since evicting by age would let no large message finish under overload.
            memory.identifyAs(memory);
        }
    }

    boolean isInMessage() {
        return prefix.position() > 0;
    }

    void reset() {
        memory.release(message.length);
        message = EMPTY;
        filled = 0;
        prefix.clear();
    }

    private int declaredLength(int maxMessageBytes) {
        if (prefix.get(0) != 0) {
            throw new CallException(
                    Status.UNIMPLEMENTED,
                    "compressed messages are not supported",
                    Map.of("grpc-accept-encoding", "identity"));
        }
        int length = prefix.getInt(1);
        if (length < 0 || length > maxMessageBytes) {
            throw new CallException(
                    Status.RESOURCE_EXHAUSTED, "a message of this method takes " + maxMessageBytes + " bytes at most");
        }
        return length;
    }
}
