package io.streamlift.protocol.registry;

/**
 * Work that the registry has for one node, listed for as long as any of it remains.
 *
 * @param capBytesPerSecond the most this node may copy for it, or 0 for no cap
 * @param paced false if the operator asked for copying that ignores foreground latency
 * @param streamsLeft how many this node has yet to move for a wave or for repair, as far as they have been counted
 * @param millisLeft the time for that, or 0 if there is no deadline
 * @param mostOpenMoves how many moves the node may have open for all waves together, or for repair, or {@link #NO_LIMIT}
 */
public record Job(
        long id,
        Kind kind,
        long capBytesPerSecond,
        boolean paced,
        long streamsLeft,
        long millisLeft,
        int mostOpenMoves) {
    public static final int NO_LIMIT = 0;

    public static final Job NONE = new Job(0, Kind.FINISH, 0, true);

    public Job(long id, Kind kind, long capBytesPerSecond, boolean paced) {
        this(id, kind, capBytesPerSecond, paced, 0, 0);
    }

    public Job(long id, Kind kind, long capBytesPerSecond, boolean paced, long streamsLeft, long millisLeft) {
        this(id, kind, capBytesPerSecond, paced, streamsLeft, millisLeft, NO_LIMIT);
    }

    /** What the streams of a job need, most urgent first. */
    public enum Kind {
        /** They have a member that is retired or long down. */
        REPAIR,
        /** Their records left the node out, and it has not yet said that it dropped them. */
        DROP,
        /** They are in mid-move, and no running job selects them. The job has the id and the cap of the wave that began those moves, if one did. */
        FINISH,
        WAVE,
        /** The node is in maintenance, and should leave the lead of all to other members. It has no streams to page through. */
        HAND_OVER
    }
}
