package io.streamlift.faults.nemesis;

/** The kinds of trouble. Each begins on a healthy cluster, and is healed before the next. */
public enum Episode {
    CALM,
    KILL_NODE,
    STOP_NODE,
    PAUSE_NODE,
    PARTITION_NODE,
    ONE_WAY_LINKS,
    SPLIT,
    CUT_FROM_REGISTRY,
    SLOW_DISK,
    KILL_REGISTRY_LEADER,
    PAUSE_REGISTRY_LEADER,
    KILL_REGISTRY,
    KILL_QUORUM,
    KILL_EVERYTHING,
    /** A node stays dead past the grace period, and another crashes meanwhile. */
    LONG_OUTAGE,
    /** Many faults that overlap. */
    STORM,
    EMPTY_DISK,
    OLD_DISK,
    /** A disk loses its last moment, while a second member of its quorum lags and the third is paused. */
    SLIGHTLY_OLD_DISK,
    FULL_DISK,
    FLIPPED_BITS,
    EMPTY_REGISTRY_DISK,
    OLD_REGISTRY_DISK,
    FLIPPED_REGISTRY_BITS
}
