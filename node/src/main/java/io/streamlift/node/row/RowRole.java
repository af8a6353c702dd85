package io.streamlift.node.row;

import org.jspecify.annotations.Nullable;

/** What a row that this node leads has kept of its leader: the ids of recent events, and perhaps tails. */
public interface RowRole {
    /** How many objects lie between a row and its ids. */
    int DEPTH = 3;

    long idBytes();

    /** For prefetching: reads the object at that depth. The result means nothing. */
    long touch(int depth);

    /** Forgets the ids that are too old by then. */
    void forgetExpired(long nowMillis);

    /** What is left once the ids, which can be read again, have been let go. */
    default @Nullable RowRole withoutIds() {
        return null;
    }

    /** Whether clients depend on it, so that the row must not be evicted. */
    default boolean hasTails() {
        return false;
    }
}
