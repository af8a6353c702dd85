package io.streamlift.node.outbox;

/**
 * How well a node would serve as a leader, from best to worst. A node gets the worst that applies. It is only advice: no rule of
 * replication depends on it.
 */
enum Verdict {
    /** It is given streams to lead. */
    FIT,

    /** It has a backlog, has just started, or its link has just come back. It keeps its streams, and is given no others. */
    BUSY,

    /** Its loops are often some milliseconds late, and its peers' are not. */
    DEMOTED,

    /** Its loops or its disk have been late for seconds. */
    SLOW,

    /** Its links stall again and again, or are all far longer than its peers'. */
    LOSSY,

    /** It has sent nothing for about 200 ms. See {@link FailureDetector}. */
    SILENT,

    /** Its connection has broken, its pings have long gone unanswered, or it is fenced. */
    DOWN;

    /** Whether a leader with this verdict should give its streams to a member with that one. */
    boolean yieldsTo(Verdict member) {
        return switch (this) {
            case FIT, BUSY -> false;
            case DEMOTED, SLOW, DOWN -> member == FIT;
            // A lossy node sees no peer as steady, and even a busy peer serves better than it does.
            case LOSSY -> member.compareTo(SLOW) < 0;
            case SILENT -> member.compareTo(SILENT) < 0;
        };
    }
}
