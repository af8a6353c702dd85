package io.streamlift.server.net;

import io.netty.buffer.ByteBuf;
import io.streamlift.protocol.wire.Frames;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Cuts a connection's bytes into checked payloads, copying each byte once unless the frame is large. */
final class FrameAssembler {
    /** A header alone gets no more room than this. Beyond it, room grows with what really arrives. */
    private static final int FIRST_ROOM_BYTES = 320 << 10;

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

    /** Takes input up to the end of the next frame, and returns its payload; or takes it all, and returns null. */
    byte @Nullable [] next(ByteBuf in) {
        while (headerBytes < Frames.HEADER_BYTES) {
            if (!in.isReadable()) {
                return null;
            }
            header = header << Byte.SIZE | in.readUnsignedByte();
            if (++headerBytes == Frames.HEADER_BYTES) {
                length = Frames.checkLength((int) (header >>> Integer.SIZE), maxBytes);
                payload = new byte[Math.min(length, FIRST_ROOM_BYTES)];
            }
        }
        int taken = Math.min(in.readableBytes(), length - filled);
        if (filled + taken > payload.length) {
            payload = Arrays.copyOf(payload, Math.min(length, Math.max(filled + taken, 4 * payload.length)));
        }
        in.readBytes(payload, filled, taken);
        filled += taken;
        if (filled < length) {
            return null;
        }
        byte[] whole = payload;
        payload = NONE;
        headerBytes = 0;
        filled = 0;
        Frames.verify((int) header, whole, 0, whole.length);
        return whole;
    }

    /** The memory held for an unfinished frame. */
    int heldBytes() {
        return payload.length;
    }
}
