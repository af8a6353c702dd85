package io.streamlift.storage.table;

import io.streamlift.protocol.wire.Bytes;
import java.util.Arrays;

/**
 * Entries of a fixed layout, searched where they lie. This is the form of a head, of a section of states, and of the first release's history.
 *
 * <pre>
 * section   entries, the offset of each 4, their number 4
 * entry     name length 1, name, kind | flag << 7; end 8 and count 4, except for a state; the value's offset 4, length 4, CRC 4
 * </pre>
 */
final class FixedSection extends Section {
    private static final int POSITIONS_BYTES = Long.BYTES + Integer.BYTES;
    private static final int POINTER_BYTES = 3 * Integer.BYTES;

    private final Table table;
    private final byte[] bytes;
    private final int count;
    private final int offsetsAt;
    /** What all the names begin with. */
    private final byte[] prefix;
    /** The next four bytes of each name. Searching these first spares most of the cache misses. */
    private final int[] hints;

    /** Takes bytes that have passed their checksum. No value may reach beyond {@code valuesEnd}. */
    FixedSection(Table table, byte[] bytes, int valuesEnd) {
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
            int pointerAt = kindAt + 1 + ((bytes[kindAt] & 0x7f) == 0 ? 0 : POSITIONS_BYTES);
            require(pointerAt + POINTER_BYTES <= offsetsAt);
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

    @Override
    int count() {
        return count;
    }

    @Override
    Entry entry(int index) {
        Entry entry = new Entry(table, bytes);
        entry.nameAt = offsetOf(index) + 1;
        entry.nameEnd = entry.nameAt + (bytes[entry.nameAt - 1] & 0xff);
        entry.kind = Entry.KINDS[bytes[entry.nameEnd] & 0x7f];
        entry.flagged = (bytes[entry.nameEnd] & Entry.FLAG) != 0;
        int at = entry.nameEnd + 1;
        if (entry.kind != Kind.STATE) {
            entry.end = Bytes.getLong(bytes, at);
            entry.count = Bytes.getInt(bytes, at + Long.BYTES);
            at += POSITIONS_BYTES;
        }
        entry.offset = Bytes.getInt(bytes, at);
        entry.length = Bytes.getInt(bytes, at + Integer.BYTES);
        entry.extentBytes = entry.length;
        entry.crc = Bytes.getInt(bytes, at + 2 * Integer.BYTES);
        entry.encodedBytes = at + POINTER_BYTES - offsetOf(index) + Integer.BYTES;
        return entry;
    }

    @Override
    Entry after(Entry before, int index) {
        return entry(index);
    }

    @Override
    int search(byte[] name, Kind kind, long end) {
        int order = Arrays.compareUnsigned(name, 0, Math.min(name.length, prefix.length), prefix, 0, prefix.length);
        if (order != 0) {
            return order < 0 ? 0 : count;
        }
        int hint = hint(name, prefix.length, name.length);
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (hints[middle] == hint ? entry(middle).isBefore(name, kind, end) : hints[middle] < hint) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    int nextFlagged(int from) {
        int index = from;
        while (index < count && (bytes[offsetOf(index) + 1 + (bytes[offsetOf(index)] & 0xff)] & Entry.FLAG) == 0) {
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
            throw malformed(table);
        }
    }
}
