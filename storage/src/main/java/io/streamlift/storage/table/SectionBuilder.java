package io.streamlift.storage.table;

import io.streamlift.protocol.wire.WireWriter;

/** Lays out a {@link Section}. */
final class SectionBuilder {
    private final WireWriter entries = new WireWriter();
    private final WireWriter offsets = new WireWriter();
    private boolean anyFlagged;

    void add(byte[] name, Kind kind, boolean flagged, long end, int count, int offset, int length, int crc) {
        offsets.fixed32(entries.size());
        entries.u8(name.length);
        entries.raw(name, 0, name.length);
        entries.u8(kind.ordinal() | (flagged ? Entry.FLAG : 0));
        if (kind != Kind.STATE) {
            entries.fixed64(end);
            entries.fixed32(count);
        }
        entries.fixed32(offset);
        entries.fixed32(length);
        entries.fixed32(crc);
        anyFlagged |= flagged;
    }

    int sizeBytes() {
        return entries.size() + offsets.size();
    }

    boolean isAnyFlagged() {
        return anyFlagged;
    }

    /** Appends the section, and starts another. */
    void moveTo(WireWriter out) {
        out.raw(entries.array(), 0, entries.size());
        out.raw(offsets.array(), 0, offsets.size());
        out.fixed32(offsets.size() / Integer.BYTES);
        entries.clear();
        offsets.clear();
        anyFlagged = false;
    }
}
