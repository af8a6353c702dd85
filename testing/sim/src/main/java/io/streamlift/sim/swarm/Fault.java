package io.streamlift.sim.swarm;

/** What can go wrong for a while. Any number of these may overlap, and none may cost an event. */
enum Fault {
    /** Unflushed writes are lost or torn, and peers hear nothing. */
    POWER_CUT,
    /** As {@code kill -9}: written bytes stay in the page cache, and connections are reset. */
    KILL,
    POWER_CUT_OF_MANY,
    CLEAN_STOP,
    PAUSE,
    ISOLATION,
    /** Peers see their connections close and replace the node at once, while it still believes in them. */
    DESERTION,
    PARTITION,
    ONE_WAY_PARTITION,
    BAD_LINK,
    BAD_WEATHER,
    CUT_FROM_REGISTRY,
    REGISTRY_OUTAGE,
    /** Lookups are answered from the past, and commands are applied long after their callers gave up. */
    REGISTRY_LAG,
    BROKEN_CONNECTIONS,
    SLOW_DISK,
    STALLED_DISK,
    /** Writes fail, so that the node stops again and again, in the middle of its recovery too. */
    FAILING_DISK,
    /** Within what P6 allows. */
    CLOCK_SKEW,
    /** The clock of a running node, or of the registry, steps by up to days, either way, and later steps back. */
    CLOCK_JUMP,
    /** A node boots with a clock that is off by up to years, which is corrected while it runs. */
    BOOT_WITH_WRONG_CLOCK
}
