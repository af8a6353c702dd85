package io.streamlift.storage.table;

import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.DamagedException;
import java.util.Arrays;

/**
 * Sorted entries, searched where they lie.
 *
 * <pre>
 * section   entries, the offset of each 4, their number 4
 * </pre>
 */
final class Section extends IndexCache.Part {
    private final Table table;
    private final byte[] bytes;
    private final int count;
    private final int offsetsAt;
    /** What all the names begin with. */
    private final byte[] prefix;
    /** The next four bytes of each name. Searching these first spares most of the cache misses. */
    private final int[] hints;

    /** Takes bytes that have passed their checksum. No value may reach beyond {@code valuesEnd}. */
    Section(Table table, byte[] bytes, int valuesEnd) {
        this.table = table;
        this.bytes = bytes;
        count = bytes.length < Integer.BYTES ? 0 : Bytes.getInt(bytes, bytes.length - Integer.BYTES);
        require(count > 0 && count < bytes.length / Integer.BYTES);
        offsetsAt = bytes.length - Integer.BYTES * (count + 1);
        for (int i = 0; i < count; i++) {
            int at = offsetOf(i);
            require(at >= 0 && at < offsetsAt);
            int kindAt = at + 1 + (bytes[at] & 0xff);
            require(kindAt < offsetsAt && (bytes[kindAt] & 0x7f) < Entry.KINDS.length);
            int pointerAt = kindAt + 1 + ((bytes[kindAt] & 0x7f) == 0 ? 0 : Entry.POSITIONS_BYTES);
            require(pointerAt + Entry.POINTER_BYTES <= offsetsAt);
            int offset = Bytes.getInt(bytes, pointerAt);
            int length = Bytes.getInt(bytes, pointerAt + Integer.BYTES);
            require(offset >= 0 && length >= 0 && length <= valuesEnd - offset);
        }
        byte[] first = entry(0).name();
        int shared = Arrays.mismatch(first, entry(count - 1).name());
        prefix = shared < 0 ? first : Arrays.copyOf(first, shared);
        hints = new int[count];
        for (int i = 0; i < count; i++) {
            int at = offsetOf(i);
            hints[i] = hint(bytes, at + 1 + prefix.length, at + 1 + (bytes[at] & 0xff));
        }
    }

    int count() {
        return count;
    }

    Entry entry(int index) {
        return new Entry(table, bytes, offsetOf(index));
    }

    /** The index of the first entry at or after the key, which is the count if there is none. */
    int search(byte[] name, Kind kind, long end) {
        int order = Arrays.compareUnsigned(name, 0, Math.min(name.length, prefix.length), prefix, 0, prefix.length);
        if (order != 0) {
            return order < 0 ? 0 : count;
        }
        int hint = hint(name, prefix.length, name.length);
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (hints[middle] == hint
                    ? Entry.compare(bytes, offsetOf(middle), name, kind, end) < 0
                    : hints[middle] < hint) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** The index of the first flagged entry from this one on, which is the count if there is none. */
    int nextFlagged(int from) {
        int index = from;
        while (index < count && !entry(index).isFlagged()) {
            index++;
        }
        return index;
    }

    @Override
    int sizeBytes() {
        return bytes.length + Integer.BYTES * count;
    }

    /** No name holds a 0, so padding with it keeps their order. */
    private static int hint(byte[] name, int from, int end) {
        int hint = 0;
        for (int at = from; at < from + Integer.BYTES; at++) {
            hint = hint << Byte.SIZE | (at < end ? name[at] & 0xff : 0);
        }
        return hint ^ Integer.MIN_VALUE;
    }

    private int offsetOf(int index) {
        return Bytes.getInt(bytes, offsetsAt + Integer.BYTES * index);
    }

    private void require(boolean wellFormed) {
        if (!wellFormed) {
            throw new DamagedException("the index of " + table + " is malformed");
        }
    }
}
