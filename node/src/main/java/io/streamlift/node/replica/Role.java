package io.streamlift.node.replica;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.row.RowRole;
import io.streamlift.protocol.cluster.StreamRecord;

/** What a replica does beyond following: in practice, leading or trying to. */
public interface Role {
    /** The replica has just taken a newer record, which may have left it out. */
    void recordChanged(StreamRecord record);

    /** The replica has just promised another node's ballot. */
    void deposed(Ballot ballot);

    /**
     * Lets go of what has expired, and says whether the role can be forgotten unnoticed.
     *
     * @param shrink whether to let go of what can be read again, too
     */
    boolean tidy(long nowMillis, boolean shrink);

    /** The replica has been evicted, as {@link #tidy} allowed. Whatever still refers to the role must find it ended. */
    default void evicted() {}

    /** Whether it neither leads nor has led. */
    default boolean onlyFollows() {
        return false;
    }

    /** Whether a row could stand in for it. */
    boolean isAtRest();

    /** Gives what the row must keep. The role must be at rest, and its replica is then {@link #evicted}. */
    RowRole fold();

    long sizeBytes();

    /** The part of its size that is the ids of recent events. */
    long idBytes();
}
