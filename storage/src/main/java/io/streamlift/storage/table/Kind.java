package io.streamlift.storage.table;

/** What an entry holds. A stream's entries are sorted in this order, and then by their end positions. */
public enum Kind {
    /** A replica's state. It has no positions, and is flagged if the replica is unsettled. */
    STATE,
    /** Deletes what older runs hold of the stream that ends at or before its position. Always flagged; no value. */
    CUT,
    CHUNK,
    /** The ids of the chunk that has the same positions. */
    IDS
}
