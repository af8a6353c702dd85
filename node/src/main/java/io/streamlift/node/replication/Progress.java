package io.streamlift.node.replication;

/** What the leader knows of one member under one ballot, the leader itself included. */
final class Progress {
    /** As a position: the member does not hold even the ballot's mark. */
    static final long BEFORE_MARK = -1;

    final int node;

    /** The end of what it durably holds of this ballot's log. */
    long held = BEFORE_MARK;

    /** The latest round that it accepted. */
    long round;

    int boot;

    /** Where its journal was when it last answered, in that boot. A disk that was put back may end earlier in the next. */
    long journalPosition;

    /** What was committed when it was last found to have restarted. Answers from its earlier boots cannot have committed more. */
    private long owed;

    /** For an unproven member, the round that can prove it, or 0; and the end of the log when that round began. */
    long proofRound;

    long proofEnd;

    /** Whether that round has proven it, and it has not yet said that it knows. */
    boolean vouched;

    Progress(int node) {
        this.node = node;
    }

    /** P5: whether, in this boot, it holds the mark and all that was committed on its word. */
    boolean isCaughtUp() {
        return held >= owed;
    }

    /** Forgets all that the member said before it restarted. */
    void rebooted(int newBoot, long committed) {
        owed = held == BEFORE_MARK ? owed : Math.max(owed, committed);
        boot = newBoot;
        journalPosition = 0;
        held = BEFORE_MARK;
        proofRound = 0;
        vouched = false;
    }
}
