package io.streamlift.node.row;

/** The numbers that a row's user keeps in it. */
public enum Column {
    /** Where its log ends. */
    END,
    VERSION,
    /** The offset of the last mark of its births. */
    BIRTH_OFFSET,
    EXPIRED_BELOW,
    /** The journal batch with its latest change, or -1. */
    LAST_BATCH,
    /** What the sealer counts for it. */
    UNSEALED_BYTES,
    USED_AT_MILLIS,

    // The rest are those that a commit uses. They are together so that it misses the cache once.

    /** As in a {@code Growth}. */
    COMMITTED,
    /** 1 if this node leads, and every member holds the whole log; otherwise 0. */
    IN_SYNC,
    /** Its place among those that wait to be sealed, or -1. */
    DIRTY_PLACE,
    /** Where its leader keeps the appends that are under way, which keeps it from being evicted; or -1. */
    OPEN_SLOT
}
