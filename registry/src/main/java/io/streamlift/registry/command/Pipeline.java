package io.streamlift.registry.command;

/** How many commands may be between a leader and its state, and the limits elsewhere that must cover so many. */
public final class Pipeline {
    /** Enough to keep the log's flush and the state machine busy at once. */
    public static final int LEAST_DEPTH = 3;

    /** Covers 80 ms of the fastest state machine. As many of the largest commands still fit the 64 MiB that Ratis lets wait. */
    public static final int MOST_DEPTH = 24;

    /** A follower may hear that a whole pipeline is committed at once. It must not then withhold its answer, or the next would wait. */
    public static final int MOST_UNAPPLIED = MOST_DEPTH;

    /** The commands that a member may have been given and not yet applied: those that are committed, and a pipeline of others. */
    public static final int MOST_EXPECTED = MOST_UNAPPLIED + MOST_DEPTH;

    /** How many commands before its own a command's rows may be read. Ticks come between them, and are not read ahead. */
    public static final int READ_AHEAD = MOST_EXPECTED + MOST_DEPTH / 2;

    /** A follower that lacks more is behind, and not only being sent to. It is less than the gap at which Ratis lets a member join. */
    public static final int STRAGGLING = 5 * MOST_DEPTH;

    private Pipeline() {}
}
