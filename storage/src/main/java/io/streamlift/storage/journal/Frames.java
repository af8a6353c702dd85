package io.streamlift.storage.journal;

import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.file.Checksums;
import java.util.Arrays;

/**
 * The format of a frame, which is what one flush writes.
 *
 * <pre>
 * frame   salt 8, position 8, body length 4, body CRC 4, CRC of those 24 bytes 4; body; zeros to the end of the block,
 *         whose last 8 bytes may be a trailer
 * body    pieces
 * piece   length << 2 | first << 1 | last, in 4 bytes; that much of a batch
 * trailer the fingerprint of the next block, XOR the salt, XOR the position of that block
 * end     twice: the salt's complement 8, position 8; zeros to the end of the block
 * </pre>
 *
 * <p>Each frame shows that it was the last, or a journal whose last frame has been erased would look complete. It either has a trailer,
 * or is written together with an end marker in the block after it. The next frame replaces that block, and so takes away either proof.
 * A marker doubles what a small frame writes, so it is only for a frame that has no room for a trailer, that ends its segment, or whose
 * next block has no known {@linkplain Fingerprints fingerprint}. Before cluster version 4, every frame has a marker.
 *
 * <p>The position tells a frame from what an earlier use of the file left behind. The salt, which is secret to the
 * directory, tells it from events that happen to look like a frame, or were made to.
 */
final class Frames {
    static final int HEADER_BYTES = 28;
    static final int PIECE_HEADER_BYTES = 4;
    static final int TRAILER_BYTES = 8;

    private static final int POSITION = 8;
    private static final int BODY_LENGTH = 16;
    private static final int BODY_CRC = 20;
    private static final int HEADER_CRC = 24;
    private static final int MARKER_BYTES = 16;
    private static final int FIRST = 2;
    private static final int LAST = 1;

    interface PieceVisitor {
        void visit(byte[] bytes, int offset, int length, boolean first, boolean last);
    }

    private Frames() {}

    /** Copies part of a batch into a frame, and returns the offset after it. */
    static int putPiece(byte[] frame, int offset, ByteView batch, int from, int length) {
        Bytes.putInt(
                frame, offset, length << 2 | (from == 0 ? FIRST : 0) | (from + length == batch.length() ? LAST : 0));
        System.arraycopy(batch.array(), from, frame, offset + PIECE_HEADER_BYTES, length);
        return offset + PIECE_HEADER_BYTES + length;
    }

    /** Completes a frame whose last piece ends at {@code size}. */
    static void putHeader(byte[] frame, int size, long salt, long position) {
        Bytes.putLong(frame, 0, salt);
        Bytes.putLong(frame, POSITION, position);
        Bytes.putInt(frame, BODY_LENGTH, size - HEADER_BYTES);
        Bytes.putInt(frame, BODY_CRC, Checksums.of(frame, HEADER_BYTES, size - HEADER_BYTES));
        Bytes.putInt(frame, HEADER_CRC, Checksums.of(frame, 0, HEADER_CRC));
    }

    /** Says, in a block of zeros, that the journal ends at this position. */
    static void putEndMarker(byte[] bytes, int offset, long salt, long position) {
        for (int at = offset; at < offset + 2 * MARKER_BYTES; at += MARKER_BYTES) {
            Bytes.putLong(bytes, at, ~salt);
            Bytes.putLong(bytes, at + POSITION, position);
        }
    }

    /** Says, in the padding before {@code offset}, that the journal ends at this position while the block there has that fingerprint. */
    static void putTrailer(byte[] frame, int offset, long salt, long position, long fingerprint) {
        Bytes.putLong(frame, offset - TRAILER_BYTES, fingerprint ^ salt ^ position);
    }

    /** Whether a marker or a trailer shows that the journal ends here, in a whole segment. */
    static boolean endsAt(byte[] segment, int offset, long salt, long position) {
        return hasEndMarker(segment, offset, salt, position)
                || (offset > 0
                        && Fingerprints.matches(
                                Bytes.getLong(segment, offset - TRAILER_BYTES) ^ salt ^ position, segment, offset));
    }

    /** Whether either copy of the end marker is here. */
    private static boolean hasEndMarker(byte[] bytes, int offset, long salt, long position) {
        for (int at = offset; at < offset + 2 * MARKER_BYTES && bytes.length - at >= MARKER_BYTES; at += MARKER_BYTES) {
            if (Bytes.getLong(bytes, at) == ~salt && Bytes.getLong(bytes, at + POSITION) == position) {
                return true;
            }
        }
        return false;
    }

    /** Whether a frame was begun here, for this journal and this position. */
    static boolean hasHeader(byte[] bytes, int offset, long salt, long position) {
        return bytes.length - offset >= HEADER_BYTES
                && Bytes.getLong(bytes, offset) == salt
                && Bytes.getLong(bytes, offset + POSITION) == position
                && Bytes.getInt(bytes, offset + HEADER_CRC) == Checksums.of(bytes, offset, HEADER_CRC);
    }

    /** As {@link #hasHeader}, but also if the header is damaged: two of its salt, position and checksum are enough. */
    static boolean wasBegun(byte[] bytes, int offset, long salt, long position) {
        if (bytes.length - offset < HEADER_BYTES) {
            return false;
        }
        byte[] header = Arrays.copyOfRange(bytes, offset, offset + HEADER_BYTES);
        boolean named = Bytes.getLong(header, 0) == salt && Bytes.getLong(header, POSITION) == position;
        Bytes.putLong(header, 0, salt);
        Bytes.putLong(header, POSITION, position);
        return named || hasHeader(header, 0, salt, position);
    }

    /** The size of the frame here, without its padding, or 0 if there is no whole one. */
    static int intactSize(byte[] bytes, int offset, long salt, long position) {
        if (!hasHeader(bytes, offset, salt, position)) {
            return 0;
        }
        int body = Bytes.getInt(bytes, offset + BODY_LENGTH);
        boolean intact = body >= 0
                && body <= bytes.length - offset - HEADER_BYTES
                && Bytes.getInt(bytes, offset + BODY_CRC) == Checksums.of(bytes, offset + HEADER_BYTES, body);
        return intact ? HEADER_BYTES + body : 0;
    }

    static void visitPieces(byte[] bytes, int offset, int size, PieceVisitor visitor) {
        int end = offset + size;
        for (int at = offset + HEADER_BYTES; at < end; ) {
            int header = end - at < PIECE_HEADER_BYTES ? -1 : Bytes.getInt(bytes, at);
            int length = header >>> 2;
            at += PIECE_HEADER_BYTES;
            if (length > end - at) {
                throw new DamagedException("a journal frame holds a piece that is longer than itself");
            }
            visitor.visit(bytes, at, length, (header & FIRST) != 0, (header & LAST) != 0);
            at += length;
        }
    }
}
