package io.streamlift.storage.table;

import io.streamlift.protocol.wire.WireWriter;

/** Lays out a {@link FixedSection}. */
final class FixedSectionBuilder implements SectionBuilder {
    private final WireWriter entries = new WireWriter();
    private final WireWriter offsets = new WireWriter();

    @Override
    public void add(Key key, int offset, int length, int crc) {
        offsets.fixed32(entries.size());
        entries.u8(key.name().length);
        entries.raw(key.name(), 0, key.name().length);
        entries.u8(key.kind().ordinal() | (key.flagged() ? Entry.FLAG : 0));
        if (key.kind() != Kind.STATE) {
            entries.fixed64(key.end());
            entries.fixed32(key.count());
        }
        entries.fixed32(offset);
        entries.fixed32(length);
        entries.fixed32(crc);
    }

    @Override
    public int sizeBytes() {
        return entries.size() + offsets.size();
    }

    @Override
    public void moveTo(WireWriter out) {
        out.raw(entries.array(), 0, entries.size());
        out.raw(offsets.array(), 0, offsets.size());
        out.fixed32(offsets.size() / Integer.BYTES);
        entries.clear();
        offsets.clear();
    }
}
