package io.streamlift.node.row;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records of any size, one after another in a few large arrays, so that the collector has nothing to trace. A segment is
 * given up once all its records have been freed. An address is a segment's number and an offset.
 */
final class Arena {
    static final long NOWHERE = -1;

    private static final int MAX_SPARE_SEGMENTS = 32;
    private static final int SEGMENTS_TO_COMPARE = 32;

    private static final class Segment {
        final int number;
        final byte[] bytes;
        int usedBytes;
        int liveBytes;

        Segment(int number, byte[] bytes) {
            this.number = number;
            this.bytes = bytes;
        }

        int wastedBytes() {
            return bytes.length - liveBytes;
        }
    }

    private final int segmentBytes;
    private final List<@Nullable Segment> segments = new ArrayList<>();
    private final BitSet numbers = new BitSet();
    private final ArrayDeque<byte[]> spare = new ArrayDeque<>();
    private @Nullable Segment filling;
    private int hand;
    private long sizeBytes;
    private long liveBytes;

    Arena(int segmentBytes) {
        this.segmentBytes = segmentBytes;
    }

    long allocate(int size) {
        Segment segment = filling;
        if (segment == null || segment.bytes.length - segment.usedBytes < size) {
            segment = open(size);
        }
        long address = (long) segment.number << Integer.SIZE | segment.usedBytes;
        segment.usedBytes += size;
        segment.liveBytes += size;
        liveBytes += size;
        return address;
    }

    void free(long address, int size) {
        Segment segment = segmentOf(address);
        segment.liveBytes -= size;
        liveBytes -= size;
        if (segment.liveBytes == 0) {
            close(segment);
        }
    }

    /** The array that has the record, from its {@link #offsetOf} on. */
    byte[] bytesOf(long address) {
        return segmentOf(address).bytes;
    }

    static int offsetOf(long address) {
        return (int) address;
    }

    long liveBytes() {
        return liveBytes;
    }

    /** What freed records still take up. */
    long wastedBytes() {
        return sizeBytes - liveBytes - (filling == null ? 0 : filling.wastedBytes());
    }

    /** The address of the first record in a full segment: of the next few in turn, that with the most waste. There must be one. */
    long wastefulSegment() {
        Segment best = null;
        for (int compared = 0; compared < SEGMENTS_TO_COMPARE; ) {
            hand = numbers.nextSetBit(hand + 1);
            Segment segment = hand < 0 ? null : segments.get(hand);
            if (segment != null && segment != filling) {
                best = best == null || segment.wastedBytes() > best.wastedBytes() ? segment : best;
                compared++;
            }
        }
        return (long) requireNonNull(best).number << Integer.SIZE;
    }

    /** How much of the address's segment is in records that have not been freed. */
    int liveBytesAround(long address) {
        return segmentOf(address).liveBytes;
    }

    /** Gives one spare segment to the collector. */
    void shrink() {
        spare.poll();
    }

    private Segment open(int size) {
        byte[] bytes = size <= segmentBytes && !spare.isEmpty() ? spare.pop() : new byte[Math.max(size, segmentBytes)];
        Segment segment = new Segment(numbers.nextClearBit(0), bytes);
        numbers.set(segment.number);
        if (segment.number == segments.size()) {
            segments.add(segment);
        } else {
            segments.set(segment.number, segment);
        }
        sizeBytes += bytes.length;
        filling = segment;
        return segment;
    }

    private void close(Segment segment) {
        segments.set(segment.number, null);
        numbers.clear(segment.number);
        sizeBytes -= segment.bytes.length;
        filling = segment == filling ? null : filling;
        if (segment.bytes.length == segmentBytes && spare.size() < MAX_SPARE_SEGMENTS) {
            spare.push(segment.bytes);
        }
    }

    private Segment segmentOf(long address) {
        return requireNonNull(segments.get((int) (address >>> Integer.SIZE)));
    }
}
