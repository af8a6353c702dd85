package io.streamlift.node.row;

/** The numbers that a row's user keeps in it. */
public enum Column {
    /** Where its log ends. */
    END,
    /** As in a {@code Growth}. */
    COMMITTED,
    VERSION,
    /** 1 if this node leads, and every member holds the whole log; otherwise 0. */
    IN_SYNC,
    /** The offset of the last mark of its births. */
    BIRTH_OFFSET,
    EXPIRED_BELOW,
    /** The journal batch with its latest change, or -1. */
    LAST_BATCH,
    /** Its place among those that wait to be sealed, or -1. */
    DIRTY_PLACE,
    /** What the sealer counts for it. */
    UNSEALED_BYTES,
    /** How many things will come back to it by its number, and so keep it from being evicted. */
    PINS,
    USED_AT_MILLIS
}
