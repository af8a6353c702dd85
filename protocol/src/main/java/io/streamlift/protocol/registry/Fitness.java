package io.streamlift.protocol.registry;

/**
 * A node's own judgement of whether it should lead streams. It is only advice: no rule of replication depends on it, and
 * it is ignored where no member of a quorum is fit. The ordinal is the wire code.
 */
public enum Fitness {
    /** It answers promptly, and has room for more. */
    FIT,
    /** It has just started or stalled, or has a backlog. It keeps the streams that it leads, and is given no others. */
    BUSY,
    /** Its event loops or its disk have been late for seconds. It hands its streams over, and waves spare it. */
    SLOW;

    public Fitness worse(Fitness other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
