package io.streamlift.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.Frames;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Cuts a connection's bytes into checked payloads, copying each byte once unless the frame is large. */
final class FrameAssembler {
    /** A header alone gets no more room than this. Beyond it, room grows with what really arrives. */
    private static final int FIRST_ROOM_BYTES = 320 << 10;

    /** ZGC takes a larger array from a page of another size, which is slower to get. */
    private static final int SHARED_BYTES = 240 << 10;

    /** For the frames that arrive in one piece, which nearly all do. */
    private static final FastThreadLocal<byte[]> SHARED = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[SHARED_BYTES];
        }
    };

    private static final byte[] NONE = new byte[0];

    private final int maxBytes;
    private long header;
    private int headerBytes;
    private int length;
    private byte[] payload = NONE;
    private int filled;

    FrameAssembler(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    /**
     * Takes input up to the end of the next frame, and returns its payload; or takes it all, and returns null. The payload is valid until
     * this thread next calls any assembler.
     */
    @Nullable
    ByteView next(ByteBuf in) {
        while (headerBytes < Frames.HEADER_BYTES) {
            if (!in.isReadable()) {
                return null;
            }
            header = header << Byte.SIZE | in.readUnsignedByte();
            if (++headerBytes == Frames.HEADER_BYTES) {
                length = Frames.checkLength((int) (header >>> Integer.SIZE), maxBytes);
                if (length <= Math.min(in.readableBytes(), SHARED_BYTES)) {
                    byte[] shared = SHARED.get();
                    in.readBytes(shared, 0, length);
                    return finish(shared);
                }
                payload = new byte[Math.min(length, FIRST_ROOM_BYTES)];
            }
        }
        int taken = Math.min(in.readableBytes(), length - filled);
        if (filled + taken > payload.length) {
            payload = Arrays.copyOf(payload, Math.min(length, Math.max(filled + taken, 4 * payload.length)));
        }
        in.readBytes(payload, filled, taken);
        filled += taken;
        return filled < length ? null : finish(payload);
    }

    private ByteView finish(byte[] whole) {
        payload = NONE;
        headerBytes = 0;
        filled = 0;
        Frames.verify((int) header, whole, 0, length);
        return new ByteView(whole, length);
    }

    /** The memory held for an unfinished frame. */
    int heldBytes() {
        return payload.length;
    }
}
