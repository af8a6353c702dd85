package io.streamlift.storage.table;

import io.streamlift.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lays out a {@link CompactSection}. */
final class CompactSectionBuilder implements SectionBuilder {
    /** A value that is part of a block. */
    record Part(Key key, int length) {}

    private final WireWriter entries = new WireWriter();
    private @Nullable Key last;
    private int count;

    @Override
    public void add(Key key, int offset, int length, int crc) {
        begin(key, 0, offset, length);
        entries.fixed32(crc);
    }

    /** Adds the entries of a compressed block. */
    void addBlock(List<Part> parts, int offset, int extentBytes, int crc) {
        begin(
                parts.getFirst().key(),
                CompactSection.BEGINS_BLOCK,
                offset,
                parts.getFirst().length());
        entries.varint(extentBytes);
        entries.varint(parts.stream().mapToInt(Part::length).sum());
        entries.fixed32(crc);
        for (Part part : parts.subList(1, parts.size())) {
            begin(part.key(), CompactSection.IN_BLOCK, offset, part.length());
        }
    }

    @Override
    public int sizeBytes() {
        return entries.size();
    }

    @Override
    public void moveTo(WireWriter out) {
        out.raw(entries.array(), 0, entries.size());
        out.fixed32(~count);
        entries.clear();
        last = null;
        count = 0;
    }

    private void begin(Key key, int form, int offset, int length) {
        if (last == null) {
            entries.varint(offset);
        }
        boolean newName = last == null || !Arrays.equals(last.name(), key.name());
        boolean continues = last != null && last.end() + key.count() == key.end();
        entries.u8(key.kind().ordinal()
                | form
                | (key.flagged() ? Entry.FLAG : 0)
                | (newName ? CompactSection.NEW_NAME : 0)
                | (continues ? CompactSection.CONTINUES : 0));
        if (newName) {
            entries.u8(key.name().length);
            entries.raw(key.name(), 0, key.name().length);
        }
        if (!continues) {
            entries.varint(key.end());
        }
        entries.varint(key.count());
        entries.varint(length);
        last = key;
        count++;
    }
}
