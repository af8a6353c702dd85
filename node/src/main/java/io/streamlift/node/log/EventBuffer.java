package io.streamlift.node.log;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.Bytes;
import java.util.Arrays;
import java.util.Objects;

/**
 * Consecutive events in one growing array, found by position.
 *
 * <p>Events wait here for seconds before they are sealed. As objects of their own they would outlive the young
 * generation, and the collector would spend more on them than the loop does.
 */
final class EventBuffer {
    private static final byte[] NONE = new byte[0];

    /** Up to this size it has no spare room. Most replicas in memory hold a few events, and get another only rarely. */
    private static final int SNUG_BYTES = 1536;

    /** A stream that has had this much sealed at once will soon have as much again, and is spared doubling its way there. */
    private static final int BUSY_BYTES = 96 << 10;

    /** A little more than makes a seal due, and less than ZGC takes from a page of another size. */
    private static final int BUSY_CAPACITY_BYTES = 160 << 10;

    /** The events from the front, and from the back the offset at which each starts. */
    private byte[] bytes = NONE;

    private long firstPosition;
    private int count;
    private int sizeBytes;
    private boolean isBusy;

    EventBuffer(long firstPosition) {
        this.firstPosition = firstPosition;
    }

    long endPosition() {
        return firstPosition + count;
    }

    int capacityBytes() {
        return bytes.length;
    }

    /** Reads where the next event would go. */
    int touch() {
        return sizeBytes == 0 ? 0 : bytes[sizeBytes - 1] + bytes[slot(bytes, count - 1)];
    }

    void add(EventBlock events) {
        int needed = sizeBytes + events.sizeBytes() + Integer.BYTES * (count + events.count());
        if (needed > bytes.length) {
            int roomy = Math.max(2 * bytes.length, isBusy ? BUSY_CAPACITY_BYTES : 0);
            moveTo(new byte[needed <= SNUG_BYTES ? needed : Math.max(needed, roomy)], 0);
        }
        System.arraycopy(events.bytes(), 0, bytes, sizeBytes, events.sizeBytes());
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset)) {
            Bytes.putInt(bytes, slot(bytes, count++), sizeBytes + offset);
        }
        sizeBytes += events.sizeBytes();
    }

    /** Forgets the events from the position on. */
    void cutAt(long position) {
        sizeBytes = offsetOf(position);
        count = (int) (position - firstPosition);
    }

    /** Forgets the events before the position, and gives their memory back. */
    void releaseBefore(long position) {
        isBusy = offsetOf(position) >= BUSY_BYTES;
        int kept = (int) (endPosition() - position);
        int size = bytesBetween(position, endPosition()) + Integer.BYTES * kept;
        moveTo(size == 0 ? NONE : new byte[size], count - kept);
    }

    int bytesBetween(long from, long toExclusive) {
        return offsetOf(toExclusive) - offsetOf(from);
    }

    EventBlock copy(long from, long toExclusive) {
        return from == toExclusive
                ? EventBlock.EMPTY
                : EventBlock.decode(Arrays.copyOfRange(bytes, offsetOf(from), offsetOf(toExclusive)));
    }

    /**
     * How far one gets from a position towards another, in either direction, within {@code maxBytes}. That is at least
     * one event, unless the two are the same.
     */
    long reach(long from, long towards, int maxBytes) {
        int step = Long.signum(towards - from);
        int start = offsetOf(from);
        long fits = from + step;
        long beyond = towards + step;
        for (long probe = towards; probe != fits; probe = fits + (beyond - fits) / 2) {
            if (Math.abs(offsetOf(probe) - start) <= maxBytes) {
                fits = probe;
            } else {
                beyond = probe;
            }
        }
        return fits;
    }

    /** As {@link #reach} forward, but to where an append ends. That is at least one, unless the limit comes first. */
    long reachWhole(long from, long limit, int maxBytes) {
        long sized = reach(from, limit, maxBytes);
        long end = sized;
        while (end > from && end < limit && isInsideAppend(end)) {
            end--;
        }
        if (end == from) {
            end = sized;
            while (end < limit && isInsideAppend(end)) {
                end++;
            }
        }
        return end;
    }

    private boolean isInsideAppend(long position) {
        return EventBlock.isContinued(bytes, offsetOf(position - 1));
    }

    private int offsetOf(long position) {
        int index = (int) Objects.checkIndex(position - firstPosition, count + 1L);
        return index == count ? sizeBytes : Bytes.getInt(bytes, slot(bytes, index));
    }

    private void moveTo(byte[] target, int skipped) {
        int start = offsetOf(firstPosition + skipped);
        System.arraycopy(bytes, start, target, 0, sizeBytes - start);
        for (int i = skipped; i < count; i++) {
            Bytes.putInt(target, slot(target, i - skipped), Bytes.getInt(bytes, slot(bytes, i)) - start);
        }
        bytes = target;
        firstPosition += skipped;
        count -= skipped;
        sizeBytes -= start;
    }

    private static int slot(byte[] array, int index) {
        return array.length - Integer.BYTES * (index + 1);
    }
}
