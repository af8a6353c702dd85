package io.streamlift.storage.table;

import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import java.util.function.Predicate;

/**
 * Entries of history, each written as what it adds to the one before. So a name is stored once, and a chunk takes five to ten bytes.
 *
 * <pre>
 * section   where its first extent starts, entries, the complement of their number 4
 * entry     tag 1; name length 1 and name, if the name is new; end, unless it continues the last entry; count; length; extent
 * extent    for a value stored as it is: CRC 4. For the first of a block: stored size, size, CRC 4. For the others: nothing
 * </pre>
 *
 * Numbers with no size are varints. Extents follow one another, and so do the values in a block.
 */
final class CompactSection extends Section {
    // The bits of a tag, beside the entry's kind and flag.
    static final int KIND = 0x07;
    static final int NEW_NAME = 0x08;
    static final int CONTINUES = 0x10;
    static final int BEGINS_BLOCK = 0x20;
    static final int IN_BLOCK = 0x40;

    /** No larger block is written, so a reader need never make room for one. */
    static final int MAX_BLOCK_BYTES = 8 << 20;

    /** One entry in so many is kept decoded, and the others are found by going on from there. */
    private static final int STRIDE = 16;

    private static final int DECODED_ENTRY_BYTES = 80;

    private final Table table;
    private final byte[] bytes;
    private final int count;
    private final Entry[] decoded;

    CompactSection(Table table, byte[] bytes, int valuesEnd) {
        this.table = table;
        this.bytes = bytes;
        count = ~Bytes.getInt(bytes, bytes.length - Integer.BYTES);
        if (count == 0 || count > bytes.length) {
            throw malformed(table);
        }
        decoded = new Entry[Math.ceilDiv(count, STRIDE)];
        try {
            WireReader in = readerAt(0);
            Entry entry = new Entry(table, bytes);
            entry.offset = in.varint();
            entry.encodedEnd = in.position();
            for (int index = 0; index < count; index++) {
                entry = after(entry, index);
                if (entry.extentBytes > valuesEnd - entry.offset
                        || entry.blockBytes > MAX_BLOCK_BYTES
                        || (entry.isCompressed() && entry.length > entry.blockBytes - entry.inBlock)) {
                    throw malformed(table);
                }
                if (index % STRIDE == 0) {
                    decoded[index / STRIDE] = entry;
                }
            }
        } catch (MalformedException e) {
            throw malformed(table);
        }
    }

    static boolean isOne(byte[] bytes) {
        return bytes.length >= Integer.BYTES && Bytes.getInt(bytes, bytes.length - Integer.BYTES) < 0;
    }

    @Override
    int count() {
        return count;
    }

    @Override
    Entry entry(int index) {
        Entry entry = decoded[index / STRIDE];
        for (int at = index - index % STRIDE; at < index; ) {
            entry = after(entry, ++at);
        }
        return entry;
    }

    @Override
    Entry after(Entry before, int index) {
        WireReader in = readerAt(before.encodedEnd);
        Entry entry = new Entry(table, bytes);
        int tag = in.u8();
        if ((tag & KIND) >= Entry.KINDS.length) {
            throw malformed(table);
        }
        entry.kind = Entry.KINDS[tag & KIND];
        entry.flagged = (tag & Entry.FLAG) != 0;
        if ((tag & NEW_NAME) == 0) {
            entry.nameAt = before.nameAt;
            entry.nameEnd = before.nameEnd;
        } else {
            int nameBytes = in.u8();
            entry.nameAt = in.position();
            in.skip(nameBytes);
            entry.nameEnd = in.position();
        }
        long end = (tag & CONTINUES) == 0 ? in.varlong() : 0;
        entry.count = in.varint();
        entry.end = (tag & CONTINUES) == 0 ? end : before.end + entry.count;
        entry.length = in.varint();
        readExtent(tag, before, entry, in);
        entry.encodedEnd = in.position();
        entry.encodedBytes = entry.encodedEnd - before.encodedEnd;
        return entry;
    }

    private void readExtent(int tag, Entry before, Entry entry, WireReader in) {
        if ((tag & IN_BLOCK) != 0) {
            entry.offset = before.offset;
            entry.extentBytes = before.extentBytes;
            entry.blockBytes = before.blockBytes;
            entry.inBlock = before.inBlock + before.length;
            entry.crc = before.crc;
        } else {
            entry.offset = before.offset + before.extentBytes;
            entry.extentBytes = (tag & BEGINS_BLOCK) == 0 ? entry.length : in.varint();
            entry.blockBytes = (tag & BEGINS_BLOCK) == 0 ? 0 : in.varint();
            entry.crc = in.fixed32();
        }
        if (entry.isCompressed() != ((tag & (BEGINS_BLOCK | IN_BLOCK)) != 0)) {
            throw malformed(table);
        }
    }

    @Override
    int search(byte[] name, Kind kind, long end) {
        int low = 0;
        for (int high = decoded.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (decoded[middle].isBefore(name, kind, end)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return firstFrom(Math.max(0, low - 1) * STRIDE, entry -> !entry.isBefore(name, kind, end));
    }

    @Override
    int nextFlagged(int from) {
        return from < count ? firstFrom(from, Entry::isFlagged) : count;
    }

    @Override
    int sizeBytes() {
        return bytes.length + DECODED_ENTRY_BYTES * decoded.length;
    }

    private int firstFrom(int from, Predicate<Entry> wanted) {
        int index = from;
        for (Entry entry = entry(from); !wanted.test(entry) && ++index < count; ) {
            entry = after(entry, index);
        }
        return index;
    }

    private WireReader readerAt(int at) {
        return new WireReader(bytes, at, bytes.length - Integer.BYTES - at);
    }
}
