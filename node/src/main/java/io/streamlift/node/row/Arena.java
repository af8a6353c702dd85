package io.streamlift.node.row;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Records of any size, one after another in a few large arrays, so that the collector has nothing to trace. A segment is
 * given up once all its records have been freed. An address is a segment's number and an offset.
 */
final class Arena {
    static final long NOWHERE = -1;

    private static final int MAX_SPARE_SEGMENTS = 32;
    private static final int SEGMENTS_TO_COMPARE = 32;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int NO_SEGMENT = -1;
    private static final byte[] CLOSED = new byte[0];

    private final int segmentBytes;

    /** By number. An object for each would be one more cache miss on the way to every record. */
    private byte[][] segments = new byte[0][];

    private int[] liveBytesIn = new int[0];
    private int[] freedBytesIn = new int[0];
    private final BitSet numbers = new BitSet();
    private final ArrayDeque<byte[]> spare = new ArrayDeque<>();
    private int filling = NO_SEGMENT;
    private int filledBytes;
    private int hand;
    private long sizeBytes;
    private long liveBytes;
    private long freedBytes;

    /** Kept only so that the compiler cannot leave the reading out. */
    int touched;

    Arena(int segmentBytes) {
        this.segmentBytes = segmentBytes;
    }

    long allocate(int size) {
        if (filling == NO_SEGMENT || segments[filling].length - filledBytes < size) {
            open(size);
        }
        long address = (long) filling << Integer.SIZE | filledBytes;
        filledBytes += size;
        liveBytesIn[filling] += size;
        liveBytes += size;
        return address;
    }

    void free(long address, int size) {
        int segment = segmentOf(address);
        liveBytesIn[segment] -= size;
        liveBytes -= size;
        freedBytesIn[segment] += size;
        freedBytes += size;
        if (liveBytesIn[segment] == 0) {
            close(segment);
        }
    }

    /** The array that has the record, from its {@link #offsetOf} on. */
    byte[] bytesOf(long address) {
        return segments[segmentOf(address)];
    }

    static int offsetOf(long address) {
        return (int) address;
    }

    /** For prefetching: reads that much from the address on, or as much as its segment has. */
    void touch(long address, int size) {
        byte[] bytes = bytesOf(address);
        int sum = 0;
        // A branch is predicted, whereas a bound that was computed from the array's length would wait for its header.
        for (int at = offsetOf(address); at < offsetOf(address) + size && at < bytes.length; at += CACHE_LINE_BYTES) {
            sum += bytes[at];
        }
        touched += sum;
    }

    long liveBytes() {
        return liveBytes;
    }

    /** What freed records take up in full segments. Moving the other records regains only this. */
    long freedBytes() {
        return freedBytes - (filling == NO_SEGMENT ? 0 : freedBytesIn[filling]);
    }

    /** The same, with the ends of segments that the next record did not fit. */
    long wastedBytes() {
        return sizeBytes - liveBytes - (filling == NO_SEGMENT ? 0 : wastedBytesIn(filling));
    }

    /** The address of the first record in a full segment: of the next few in turn, that with the most waste. There must be one. */
    long wastefulSegment() {
        int best = NO_SEGMENT;
        for (int compared = 0; compared < SEGMENTS_TO_COMPARE; ) {
            hand = numbers.nextSetBit(hand + 1);
            if (hand >= 0 && hand != filling) {
                best = best == NO_SEGMENT || freedBytesIn[hand] > freedBytesIn[best] ? hand : best;
                compared++;
            }
        }
        return (long) best << Integer.SIZE;
    }

    /** How much of the address's segment is in records that have not been freed. */
    int liveBytesAround(long address) {
        return liveBytesIn[segmentOf(address)];
    }

    /** Gives one spare segment to the collector. */
    void shrink() {
        spare.poll();
    }

    private void open(int size) {
        filling = numbers.nextClearBit(0);
        filledBytes = 0;
        numbers.set(filling);
        if (filling == segments.length) {
            segments = Arrays.copyOf(segments, 2 * filling + 1);
            liveBytesIn = Arrays.copyOf(liveBytesIn, segments.length);
            freedBytesIn = Arrays.copyOf(freedBytesIn, segments.length);
        }
        segments[filling] =
                size <= segmentBytes && !spare.isEmpty() ? spare.pop() : new byte[Math.max(size, segmentBytes)];
        sizeBytes += segments[filling].length;
    }

    private void close(int segment) {
        byte[] bytes = segments[segment];
        segments[segment] = CLOSED;
        numbers.clear(segment);
        sizeBytes -= bytes.length;
        freedBytes -= freedBytesIn[segment];
        freedBytesIn[segment] = 0;
        filling = segment == filling ? NO_SEGMENT : filling;
        if (bytes.length == segmentBytes && spare.size() < MAX_SPARE_SEGMENTS) {
            spare.push(bytes);
        }
    }

    private int wastedBytesIn(int segment) {
        return segments[segment].length - liveBytesIn[segment];
    }

    private static int segmentOf(long address) {
        return (int) (address >>> Integer.SIZE);
    }
}
