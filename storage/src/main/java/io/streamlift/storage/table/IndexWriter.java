package io.streamlift.storage.table;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.file.Checksums;
import java.util.Arrays;
import java.util.List;

/** Builds one table's index in memory, from its entries in order. */
final class IndexWriter {
    /** A section of history is larger than one of states, which keeps the heads of terabytes in the cache. */
    private static final int HISTORY_SECTION_FACTOR = 2;

    private final int sectionBytes;
    private final Key first;
    private final CompactSectionBuilder compact = new CompactSectionBuilder();
    private final SectionBuilder section;
    private final SectionBuilder top = new FixedSectionBuilder();
    private final WireWriter index = new WireWriter();
    private long[] hashes = new long[64];
    private int names;
    private int entries;
    private int flaggedEntries;
    private boolean sectionIsFlagged;
    private Key last = new Key(new byte[0], Kind.STATE, false, 0, 0);
    private int headAt;

    IndexWriter(int sectionBytes, Key first) {
        boolean states = first.kind() == Kind.STATE;
        this.sectionBytes = states ? sectionBytes : HISTORY_SECTION_FACTOR * sectionBytes;
        this.first = first;
        section = states ? new FixedSectionBuilder() : compact;
    }

    void add(Key key, int offset, int length, int crc) {
        note(key);
        section.add(key, offset, length, crc);
        endSectionIfFull();
    }

    void addBlock(List<CompactSectionBuilder.Part> parts, int offset, int extentBytes, int crc) {
        check(first.kind() != Kind.STATE, "only history is compressed");
        parts.forEach(part -> note(part.key()));
        compact.addBlock(parts, offset, extentBytes, crc);
        endSectionIfFull();
    }

    int sizeBytes() {
        return index.size() + section.sizeBytes();
    }

    /** Adds the head, and returns the whole. */
    WireWriter finish() {
        if (section.sizeBytes() > 0) {
            endSection();
        }
        headAt = index.size();
        top.moveTo(index);
        long[] filter = NameFilter.of(hashes, names);
        for (long word : filter) {
            index.fixed64(word);
        }
        index.fixed32(filter.length);
        return index;
    }

    /** Only after {@link #finish}. */
    TableInfo describe(long number, int valueBytes) {
        int headBytes = index.size() - headAt;
        int headCrc = Checksums.of(index.array(), headAt, headBytes);
        return new TableInfo(
                number,
                valueBytes,
                index.size(),
                headBytes,
                headCrc,
                entries,
                flaggedEntries,
                first.name(),
                last.name(),
                last.kind(),
                last.end());
    }

    private void note(Key key) {
        int order = Arrays.compareUnsigned(key.name(), last.name());
        if (order > 0) {
            if (names == hashes.length) {
                hashes = Arrays.copyOf(hashes, 2 * names);
            }
            hashes[names++] = NameFilter.hash(key.name());
        } else {
            check(
                    order == 0
                            && (key.kind() == last.kind()
                                    ? key.end() >= last.end()
                                    : key.kind().compareTo(last.kind()) > 0),
                    "a table is written in order");
        }
        entries++;
        flaggedEntries += key.flagged() ? 1 : 0;
        sectionIsFlagged |= key.flagged();
        last = key;
    }

    private void endSectionIfFull() {
        if (section.sizeBytes() >= sectionBytes) {
            endSection();
        }
    }

    private void endSection() {
        int at = index.size();
        section.moveTo(index);
        int length = index.size() - at;
        top.add(
                new Key(last.name(), last.kind(), sectionIsFlagged, last.end(), 0),
                at,
                length,
                Checksums.of(index.array(), at, length));
        sectionIsFlagged = false;
    }
}
