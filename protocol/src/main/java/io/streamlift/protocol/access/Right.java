package io.streamlift.protocol.access;

/** What a token may do to a stream. The ordinal is the wire code, so new ones go last. */
public enum Right {
    /** Reading and tailing. */
    READ,
    /** Appending, which does not let it read. */
    APPEND,
    /** Both, and waves, deleting and retention. On the empty prefix, everything that an operator can do. */
    ADMIN
}
