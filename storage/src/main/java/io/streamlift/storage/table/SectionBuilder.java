package io.streamlift.storage.table;

import io.streamlift.protocol.wire.WireWriter;

/** Lays out a {@link Section}. */
interface SectionBuilder {
    /** Adds an entry whose value is stored as it is, directly after the last. */
    void add(Key key, int offset, int length, int crc);

    int sizeBytes();

    /** Appends the section, and starts another. */
    void moveTo(WireWriter out);
}
