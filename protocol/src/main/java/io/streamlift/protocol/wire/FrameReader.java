package io.streamlift.protocol.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Puts one connection's {@link Frames} together again from bytes that arrive in any pieces. */
public final class FrameReader {
    /** A header alone must not make us allocate a large frame: beyond this, memory follows the bytes that came. */
    private static final int FIRST_ALLOCATION_BYTES = 256 << 10;

    private final byte[] header = new byte[Frames.HEADER_BYTES];
    private int headerFilled;
    private byte @Nullable [] payload;
    private int payloadFilled;

    /**
     * Takes bytes from the input up to the end of a frame. Returns that frame's verified payload, which is the caller's
     * to keep, or null if the input ran out first. After a {@link MalformedException} the connection must be closed.
     */
    public byte @Nullable [] next(ByteBuffer input, int maxBytes) {
        int headerPart = Math.min(header.length - headerFilled, input.remaining());
        input.get(header, headerFilled, headerPart);
        headerFilled += headerPart;
        if (headerFilled < header.length) {
            return null;
        }
        int length = Frames.checkLength(Bytes.getInt(header, 0), maxBytes);
        int part = Math.min(length - payloadFilled, input.remaining());
        byte[] bytes = roomFor(payloadFilled + part, length);
        input.get(bytes, payloadFilled, part);
        payloadFilled += part;
        if (payloadFilled < length) {
            payload = bytes;
            return null;
        }
        payload = null;
        headerFilled = 0;
        payloadFilled = 0;
        Frames.verify(Bytes.getInt(header, Integer.BYTES), bytes, 0, length);
        return bytes;
    }

    /** The memory held for an unfinished frame. */
    public int heldBytes() {
        return payload == null ? 0 : payload.length;
    }

    private byte[] roomFor(int needed, int length) {
        if (payload != null && payload.length >= needed) {
            return payload;
        }
        int size = Math.min(length, Math.max(FIRST_ALLOCATION_BYTES, 2 * needed));
        return payload == null ? new byte[size] : Arrays.copyOf(payload, size);
    }
}
