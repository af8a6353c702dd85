package io.streamlift.storage.journal;

import io.streamlift.protocol.wire.Bytes;
import java.util.Arrays;

/**
 * What each block of one segment's file begins with, as far as this process has written it. A frame that ends with the fingerprint of the
 * block after it shows, as an end marker would, that no later frame was written there and then erased. See {@link Frames}.
 *
 * <p>A fingerprint has two halves, which stand for the second and the third 8 bytes of the block. Either is proof enough, so one bad bit
 * does no harm. A half is 0 for bytes that are all alike, as erased ones are, and then proves nothing.
 */
final class Fingerprints {
    static final long UNKNOWN = 0;

    private static final int FIRST_WORD = 8;
    private static final int SECOND_WORD = 16;

    private final int blockBytes;
    private final long[] byBlock;

    /** Of a file about which nothing is known. */
    Fingerprints(Geometry geometry) {
        blockBytes = geometry.blockBytes();
        byBlock = new long[geometry.segmentBytes() / blockBytes];
    }

    /** Of a file in which every block is like that one. */
    Fingerprints(Geometry geometry, byte[] block) {
        this(geometry);
        Arrays.fill(byBlock, of(block, 0));
    }

    /** Notes whole blocks that have been written at that offset of the file. */
    void note(int offset, byte[] blocks, int length) {
        for (int at = 0; at < length; at += blockBytes) {
            byBlock[(offset + at) / blockBytes] = of(blocks, at);
        }
    }

    /** That of the block at this offset of the file, or {@link #UNKNOWN} unless both halves prove something. */
    long at(int offset) {
        long fingerprint = byBlock[offset / blockBytes];
        return (int) fingerprint == 0 || fingerprint >>> Integer.SIZE == 0 ? UNKNOWN : fingerprint;
    }

    /** Whether the block at that offset is still the one that had this fingerprint. */
    static boolean matches(long fingerprint, byte[] bytes, int offset) {
        long found = of(bytes, offset);
        return isSame((int) fingerprint, (int) found)
                || isSame((int) (fingerprint >>> Integer.SIZE), (int) (found >>> Integer.SIZE));
    }

    private static boolean isSame(int half, int found) {
        return half == found && half != 0;
    }

    private static long of(byte[] bytes, int offset) {
        long high = Long.hashCode(Bytes.getLong(bytes, offset + FIRST_WORD));
        return high << Integer.SIZE | Integer.toUnsignedLong(Long.hashCode(Bytes.getLong(bytes, offset + SECOND_WORD)));
    }
}
