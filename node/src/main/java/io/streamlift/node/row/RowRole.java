package io.streamlift.node.row;

import org.jspecify.annotations.Nullable;

/** What a row that this node leads has kept of its leader: the ids of recent events, and perhaps tails. */
public interface RowRole {
    long idBytes();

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
