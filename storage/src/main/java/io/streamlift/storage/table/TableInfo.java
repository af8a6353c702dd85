package io.streamlift.storage.table;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * What must be known of a table before any of it is read. The manifest keeps it.
 *
 * @param indexBytes one copy of the index, of which the last {@code headBytes} are its head
 * @param lastName with the next two, the key of the last entry
 */
public record TableInfo(
        long number,
        int valueBytes,
        int indexBytes,
        int headBytes,
        int headCrc,
        int entries,
        int flagged,
        byte[] firstName,
        byte[] lastName,
        Kind lastKind,
        long lastEnd) {
    /** Between the copies of an index, so that they never share a sector. */
    static final int GAP_BYTES = 4096;

    static TableInfo read(WireReader in) {
        TableInfo info = new TableInfo(
                in.varlong(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.fixed32(),
                in.varint(),
                in.varint(),
                in.bytes(),
                in.bytes(),
                in.oneOf(Entry.KINDS),
                in.varlong());
        if (info.headBytes > info.indexBytes) {
            throw new MalformedException("a table's head is larger than its index");
        }
        return info;
    }

    void write(WireWriter out) {
        out.varint(number);
        out.varint(valueBytes);
        out.varint(indexBytes);
        out.varint(headBytes);
        out.fixed32(headCrc);
        out.varint(entries);
        out.varint(flagged);
        out.bytes(firstName);
        out.bytes(lastName);
        out.u8(lastKind.ordinal());
        out.varint(lastEnd);
    }

    /** The size of the file, less the gap. */
    public long storedBytes() {
        return valueBytes + 2L * indexBytes;
    }

    public boolean holdsOneStream() {
        return Arrays.equals(firstName, lastName);
    }

    long indexOffset(int copy) {
        return valueBytes + copy * ((long) indexBytes + GAP_BYTES);
    }

    boolean endsBefore(byte[] name, Kind kind, long end) {
        int order = Arrays.compareUnsigned(lastName, name);
        if (order == 0) {
            order = lastKind.compareTo(kind);
        }
        return order == 0 ? lastEnd < end : order < 0;
    }
}
