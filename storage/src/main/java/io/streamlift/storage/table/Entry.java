package io.streamlift.storage.table;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.file.Checksums;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One line of a table's index. Its value lies in an <i>extent</i> of the file, which is read and checked as a whole: either the value as
 * it is, or a compressed block that may also hold the values of its neighbours.
 */
public final class Entry {
    static final int FLAG = 0x80;
    static final Kind[] KINDS = Kind.values();

    private static final int READS_BEFORE_DAMAGE = 2;

    // A section sets these as it decodes the entry, and they never change afterwards.
    final Table table;
    final byte[] bytes;
    int nameAt;
    int nameEnd;
    Kind kind = Kind.STATE;
    boolean flagged;
    long end;
    int count;
    int length;
    int offset;
    int extentBytes;
    int crc;

    /** The size of its block before compression, or 0 if the value is stored as it is; and where the value starts in that. */
    int blockBytes;

    int inBlock;

    /** Where the entry's own bytes end in its section, and how many they are. */
    int encodedEnd;

    int encodedBytes;

    Entry(Table table, byte[] bytes) {
        this.table = table;
        this.bytes = bytes;
    }

    /** The order of a run. */
    public int compareKeys(Entry other) {
        int order = Arrays.compareUnsigned(bytes, nameAt, nameEnd, other.bytes, other.nameAt, other.nameEnd);
        if (order == 0) {
            order = kind.compareTo(other.kind);
        }
        if (order == 0) {
            order = Long.compare(end, other.end);
        }
        return order != 0 ? order : Integer.compare(count, other.count);
    }

    boolean isBefore(byte[] name, Kind otherKind, long otherEnd) {
        int order = compareName(name);
        if (order == 0) {
            order = kind.compareTo(otherKind);
        }
        return order == 0 ? end < otherEnd : order < 0;
    }

    public int compareName(byte[] name) {
        return Arrays.compareUnsigned(bytes, nameAt, nameEnd, name, 0, name.length);
    }

    public boolean is(byte[] name, Kind wanted) {
        return kind == wanted && Arrays.equals(bytes, nameAt, nameEnd, name, 0, name.length);
    }

    public boolean isCutOf(byte[] name) {
        return is(name, Kind.CUT_UP_TO) || is(name, Kind.CUT_ABOVE);
    }

    public byte[] name() {
        return Arrays.copyOfRange(bytes, nameAt, nameEnd);
    }

    public StreamName stream() {
        try {
            return StreamName.decode(name());
        } catch (MalformedException e) {
            throw new DamagedException(table + " holds a bad key: " + e.getMessage(), e);
        }
    }

    public Kind kind() {
        return kind;
    }

    public boolean isFlagged() {
        return flagged;
    }

    public long first() {
        return end - count;
    }

    public long end() {
        return end;
    }

    public int count() {
        return count;
    }

    /** The length of the value, before any compression. */
    public int length() {
        return length;
    }

    public Table table() {
        return table;
    }

    /** Where its extent starts in the table. */
    public int offset() {
        return offset;
    }

    public int extentBytes() {
        return extentBytes;
    }

    public boolean isCompressed() {
        return blockBytes > 0;
    }

    /** The size of its block before compression, or 0 if it is not compressed. */
    public int blockBytes() {
        return blockBytes;
    }

    /** What the entry itself takes in the two copies of the index. */
    public int indexBytes() {
        return 2 * encodedBytes;
    }

    /** What it takes on disk: its share of the extent, and of the index. */
    public int storedBytes() {
        return indexBytes() + (isCompressed() ? (int) ((long) extentBytes * length / blockBytes) : length);
    }

    /** About how much of that its events between two positions take. */
    public long storedBytesBetween(long from, long toExclusive) {
        long events = Math.min(end, toExclusive) - Math.max(first(), from);
        return events <= 0 ? 0 : (storedBytes() - indexBytes()) * events / count;
    }

    /** Whether its extent is the other's, or lies directly after that, so that one read fetches both. */
    public boolean follows(Entry other) {
        return table == other.table && (offset == other.offset + other.extentBytes || sharesBlockWith(other));
    }

    /** Reads this many bytes from the start of its extent on, unchecked. */
    public void readInto(byte[] extents, int size) {
        table.read(offset, extents, size);
    }

    /** Says that {@link #readInto} is about to be called. */
    public void prefetch(int size) {
        table.prefetch(offset, size);
    }

    /** A state's value. Throws {@link NotCachedException} unless it can be had at once, and intact. */
    public byte[] cachedValue() {
        byte[] value = new byte[extentBytes];
        if (isCompressed() || !TableFiles.readIfCached(table, offset, value) || !isIntact(value, 0)) {
            throw new NotCachedException();
        }
        return value;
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
     * The value, or null if it is damaged.
     *
     * @throws UnreadableException if the disk refuses
     */
    public byte @Nullable [] value() {
        byte[] extent = extent();
        if (extent == null || !isCompressed()) {
            return extent;
        }
        byte[] block = Zstd.decompress(extent, 0, extentBytes, blockBytes);
        return block == null || length == blockBytes ? block : Arrays.copyOfRange(block, inBlock, inBlock + length);
    }

    /** Whether both are the same entry of the same table, rather than two copies. */
    public boolean isSameAs(Entry other) {
        return table == other.table && offset == other.offset && inBlock == other.inBlock && compareKeys(other) == 0;
    }

    /** Whether its extent is at this place in the buffer. */
    public boolean isIntact(byte[] buffer, int at) {
        return Checksums.of(buffer, at, extentBytes) == crc;
    }

    boolean sharesBlockWith(Entry other) {
        return isCompressed() && other.isCompressed() && table == other.table && offset == other.offset;
    }

    /** Null if the extent is damaged. One wrong read does not show that, since the file may be sound. */
    byte @Nullable [] extent() {
        for (int attempt = 0; attempt < READS_BEFORE_DAMAGE; attempt++) {
            byte[] extent = new byte[extentBytes];
            readInto(extent, extentBytes);
            if (isIntact(extent, 0)) {
                return extent;
            }
        }
        return null;
    }
}
