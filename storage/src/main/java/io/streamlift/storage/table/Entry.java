package io.streamlift.storage.table;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.file.Checksums;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One line of a table's index, read where it lies.
 *
 * <pre>
 * entry   name length 1, name, kind | flag << 7; end 8 and count 4, except for a state; the value's offset 4, length 4, CRC 4
 * </pre>
 */
public final class Entry {
    static final int FLAG = 0x80;
    static final int POSITIONS_BYTES = Long.BYTES + Integer.BYTES;
    static final int POINTER_BYTES = 3 * Integer.BYTES;
    static final Kind[] KINDS = Kind.values();

    private static final int READS_BEFORE_DAMAGE = 2;

    final Table table;
    final byte[] bytes;
    final int nameAt;
    final int kindAt;
    private final int pointerAt;

    Entry(Table table, byte[] bytes, int at) {
        this.table = table;
        this.bytes = bytes;
        nameAt = at + 1;
        kindAt = nameAt + (bytes[at] & 0xff);
        pointerAt = kindAt + 1 + ((bytes[kindAt] & 0x7f) == 0 ? 0 : POSITIONS_BYTES);
    }

    /** Compares the entry at an offset with a key. */
    static int compare(byte[] bytes, int at, byte[] name, Kind kind, long end) {
        int kindAt = at + 1 + (bytes[at] & 0xff);
        int order = Arrays.compareUnsigned(bytes, at + 1, kindAt, name, 0, name.length);
        if (order == 0) {
            order = (bytes[kindAt] & 0x7f) - kind.ordinal();
        }
        return order != 0 || kind == Kind.STATE ? order : Long.compare(Bytes.getLong(bytes, kindAt + 1), end);
    }

    /** The order of a run. */
    public int compareKeys(Entry other) {
        int order = Arrays.compareUnsigned(bytes, nameAt, kindAt, other.bytes, other.nameAt, other.kindAt);
        if (order == 0) {
            order = kind().compareTo(other.kind());
        }
        if (order == 0) {
            order = Long.compare(end(), other.end());
        }
        return order != 0 ? order : Integer.compare(count(), other.count());
    }

    public int compareName(byte[] name) {
        return Arrays.compareUnsigned(bytes, nameAt, kindAt, name, 0, name.length);
    }

    public boolean is(byte[] name, Kind kind) {
        return kind() == kind && Arrays.equals(bytes, nameAt, kindAt, name, 0, name.length);
    }

    public boolean isCutOf(byte[] name) {
        return is(name, Kind.CUT_UP_TO) || is(name, Kind.CUT_ABOVE);
    }

    public byte[] name() {
        return Arrays.copyOfRange(bytes, nameAt, kindAt);
    }

    public StreamName stream() {
        try {
            return StreamName.decode(name());
        } catch (MalformedException e) {
            throw new DamagedException(table + " holds a bad key: " + e.getMessage(), e);
        }
    }

    public Kind kind() {
        return KINDS[bytes[kindAt] & 0x7f];
    }

    public boolean isFlagged() {
        return (bytes[kindAt] & FLAG) != 0;
    }

    public long first() {
        return end() - count();
    }

    public long end() {
        return pointerAt == kindAt + 1 ? 0 : Bytes.getLong(bytes, kindAt + 1);
    }

    public int count() {
        return pointerAt == kindAt + 1 ? 0 : Bytes.getInt(bytes, kindAt + 1 + Long.BYTES);
    }

    /** The length of the value. */
    public int length() {
        return Bytes.getInt(bytes, pointerAt + Integer.BYTES);
    }

    /** What it takes on disk: the value, and itself twice. */
    public int storedBytes() {
        return length() + 2 * (pointerAt + POINTER_BYTES - nameAt + 1 + Integer.BYTES);
    }

    /** Whether this value lies directly after the other's, so that one read fetches both. */
    public boolean follows(Entry other) {
        return table == other.table && offset() == other.offset() + other.length();
    }

    /** Reads this many bytes from the start of the value on, unchecked. */
    public byte[] read(int length) {
        byte[] values = new byte[length];
        table.read(offset(), values, length);
        return values;
    }

    /** The value, or null if it is damaged or the disk refuses to read it. */
    public byte @Nullable [] valueIfReadable() {
        try {
            return value();
        } catch (UnreadableException e) {
            return null;
        }
    }

    /**
     * The value, or null if it is damaged. One wrong read does not show that, since the file may be sound.
     *
     * @throws UnreadableException if the disk refuses
     */
    public byte @Nullable [] value() {
        for (int attempt = 0; attempt < READS_BEFORE_DAMAGE; attempt++) {
            byte[] value = read(length());
            if (isIntact(value, 0)) {
                return value;
            }
        }
        return null;
    }

    /** Whether both are the same entry of the same table, rather than two copies. */
    public boolean isSameAs(Entry other) {
        return table == other.table && offset() == other.offset() && compareKeys(other) == 0;
    }

    /** Whether the value is at this place in the buffer. */
    public boolean isIntact(byte[] buffer, int at) {
        return Checksums.of(buffer, at, length()) == crc();
    }

    public Table table() {
        return table;
    }

    /** Where the value starts in its table. */
    public int offset() {
        return Bytes.getInt(bytes, pointerAt);
    }

    int crc() {
        return Bytes.getInt(bytes, pointerAt + 2 * Integer.BYTES);
    }
}
