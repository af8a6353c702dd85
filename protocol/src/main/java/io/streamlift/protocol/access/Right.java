package io.streamlift.protocol.access;

/** What a token may do to a stream. The ordinal is the wire code, so new ones go last. */
public enum Right {
    /** Reading and tailing. */
    READ,
    /** Appending, which does not let it read. */
    APPEND,
    /** All the others, and waves, deleting and retention. On the empty prefix, everything that an operator can do. */
    ADMIN,
    /** Erasing single events, which lets it neither read nor append. It needs the fourth cluster version. */
    ERASE,
    /** Watching and controlling waves, and diagnosing streams, but nothing that shows or deletes an event. It needs the fourth cluster version. */
    OPERATE
}
