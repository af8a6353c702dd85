package io.streamlift.storage.journal;

import static io.streamlift.protocol.Invariants.check;

/**
 * The journal's sizes. Those of a block and a segment are part of its format.
 *
 * @param blockBytes frames fill whole blocks, so that no sector is written again while it holds acknowledged data
 * @param frameBytes the most that one write and flush may carry, except during a peak
 * @param spareSegments how many recycled segments a busy journal keeps ahead of itself
 * @param peakBytesPerSecond a journal that grows this fast is at a peak, in which storage writes as little as it can
 */
public record Geometry(int blockBytes, int frameBytes, int segmentBytes, int spareSegments, long peakBytesPerSecond) {
    /** Its peak begins where spills can no longer keep up at their calm pace. */
    public static final Geometry STANDARD = new Geometry(4096, 1 << 20, 8 << 20, 64, 48 << 20);

    public Geometry {
        check(blockBytes >= 2 * Frames.HEADER_BYTES, "a block must have room beside a frame's header");
        check(frameBytes % blockBytes == 0 && segmentBytes % blockBytes == 0, "sizes must be whole blocks");
        check(spareSegments >= 1, "the next segment must always be kept");
    }

    public Geometry withPeakFrom(long bytesPerSecond) {
        return new Geometry(blockBytes, frameBytes, segmentBytes, spareSegments, bytesPerSecond);
    }

    long segmentOf(long position) {
        return position / segmentBytes;
    }

    int offsetOf(long position) {
        return (int) (position % segmentBytes);
    }

    long startOf(long segment) {
        return segment * segmentBytes;
    }

    int wholeBlocks(int bytes) {
        return Math.ceilDiv(bytes, blockBytes) * blockBytes;
    }
}
