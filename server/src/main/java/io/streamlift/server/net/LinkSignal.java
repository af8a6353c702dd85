package io.streamlift.server.net;

import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A frame between peers that is about their {@linkplain SocketLoan shared socket}, and that the core never sees. It is a zero, the kind and
 * the number. The core's frames are all longer.
 *
 * @param number a reading of the borrower's monotonic clock
 */
record LinkSignal(Kind kind, long number) {
    private static final int BYTES = 2 + Long.BYTES;

    /** The ordinal is the wire code. */
    enum Kind {
        /** On the borrower's socket: it would like to send on the lender's. */
        ASK,
        /** On the lender's socket, with the number of the question: it may. */
        LEND,
        /** On the borrower's socket, which thereby shows that it works, and that all before the mark has arrived. */
        MARK,
        /** On the lender's socket: what follows is not to be read before that mark. */
        AWAIT
    }

    /** Null if the frame is for the core. */
    static @Nullable LinkSignal decode(ByteView payload) {
        if (payload.length() != BYTES || payload.array()[0] != 0) {
            return null;
        }
        WireReader in = new WireReader(payload.array(), 1, BYTES - 1);
        return new LinkSignal(in.oneOf(Kind.values()), in.fixed64());
    }

    byte[] encode() {
        WireWriter out = new WireWriter(BYTES);
        out.u8(0);
        out.u8(kind.ordinal());
        out.fixed64(number);
        return out.toByteArray();
    }
}
