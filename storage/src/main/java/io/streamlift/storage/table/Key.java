package io.streamlift.storage.table;

/** All of an entry but its value. */
record Key(byte[] name, Kind kind, boolean flagged, long end, int count) {
    static Key of(byte[] name, Entry entry) {
        return new Key(name, entry.kind, entry.flagged, entry.end, entry.count);
    }
}
