package io.streamlift.protocol.wire;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.Limits;
import java.util.zip.CRC32C;

/**
 * How every connection is cut into messages: the payload's length (4 bytes), its CRC-32C (4 bytes), the payload.
 *
 * <p>A sender either encodes between {@link #begin} and {@link #end}, or writes {@link #header} ahead of a payload it
 * already has; neither copies. A receiver uses {@link FrameReader}, or {@link #checkLength} and {@link #verify}.
 */
public final class Frames {
    public static final int HEADER_BYTES = 8;

    /** The letters "HTTP", with which a web server's answer begins. */
    private static final int HTTP_ANSWER = 0x48545450;

    private Frames() {}

    /** Leaves room for a header, and returns the offset to give to {@link #end} after writing the payload. */
    public static int begin(WireWriter out) {
        int start = out.size();
        out.fixed64(0);
        return start;
    }

    /** Makes a frame of everything written since {@link #begin} returned {@code start}. */
    public static void end(WireWriter out, int start) {
        int payload = start + HEADER_BYTES;
        Bytes.putLong(out.array(), start, header(out.array(), payload, out.size() - payload));
    }

    /** The eight bytes, big-endian, that go before this payload. */
    public static long header(byte[] bytes, int offset, int length) {
        check(length <= Limits.MAX_FRAME_BYTES, "a frame is within the limit", length, Limits.MAX_FRAME_BYTES);
        return (long) length << Integer.SIZE | Integer.toUnsignedLong(checksum(bytes, offset, length));
    }

    /** A header and a copy of the payload. */
    public static byte[] wrap(byte[] payload) {
        byte[] frame = new byte[HEADER_BYTES + payload.length];
        Bytes.putLong(frame, 0, header(payload, 0, payload.length));
        System.arraycopy(payload, 0, frame, HEADER_BYTES, payload.length);
        return frame;
    }

    /** Returns a header's first four bytes if they are a length of at most {@code maxBytes}. */
    public static int checkLength(int length, int maxBytes) {
        if (length == HTTP_ANSWER) {
            throw new MalformedException(
                    "that port speaks HTTP; name the node's --listen port, which is usually the one before it");
        }
        if (length < 0 || length > maxBytes) {
            throw new MalformedException(
                    "a frame of " + Integer.toUnsignedString(length) + " bytes; the limit is " + maxBytes);
        }
        return length;
    }

    /** Checks a payload against a header's last four bytes. */
    public static void verify(int checksum, byte[] bytes, int offset, int length) {
        if (checksum != checksum(bytes, offset, length)) {
            throw new MalformedException("a frame of " + length + " bytes fails its checksum");
        }
    }

    private static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
