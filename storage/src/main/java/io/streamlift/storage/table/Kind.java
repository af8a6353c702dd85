package io.streamlift.storage.table;

/** What an entry holds. A stream's entries are sorted in this order, and then by their end positions. */
public enum Kind {
    /** A replica's state. It has no positions, and is flagged if the replica is unsettled. */
    STATE,
    /** The two halves of a {@link RangeTombstone}, each with its position as its end. Always flagged, and with no value. */
    CUT_UP_TO,
    CUT_ABOVE,
    CHUNK,
    /** The ids of the chunk that has the same positions. */
    IDS
}
