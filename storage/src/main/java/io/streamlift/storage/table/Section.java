package io.streamlift.storage.table;

import io.streamlift.storage.DamagedException;

/** A sorted part of an index, which is read and checked as a whole. */
abstract sealed class Section extends IndexCache.Part permits FixedSection, CompactSection {
    /** Takes bytes that have passed their checksum. No extent may reach beyond {@code valuesEnd}. */
    static Section of(Table table, byte[] bytes, int valuesEnd) {
        return CompactSection.isOne(bytes)
                ? new CompactSection(table, bytes, valuesEnd)
                : new FixedSection(table, bytes, valuesEnd);
    }

    static DamagedException malformed(Table table) {
        return new DamagedException("the index of " + table + " is malformed");
    }

    abstract int count();

    abstract Entry entry(int index);

    /** The same, and perhaps quicker, given the entry before it. */
    abstract Entry after(Entry before, int index);

    /** The index of the first entry at or after the key, which is the count if there is none. */
    abstract int search(byte[] name, Kind kind, long end);

    /** The index of the first flagged entry from this one on, which is the count if there is none. */
    abstract int nextFlagged(int from);
}
