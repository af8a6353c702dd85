package io.streamlift.sim.swarm;

/** The ways to lose a replica. The design survives one at a time, so a storm has at most one. */
enum DiskLoss {
    WIPE,
    ROLLBACK,
    /** To a moment so recent that the registry may not be able to tell. */
    SHORT_ROLLBACK,
    /** To when it was cut off from the registry, which therefore cannot tell. */
    UNWITNESSED_ROLLBACK,
    /** Damage can lie unnoticed, so no other loss may follow it. */
    BIT_FLIP,
    RETIREMENT
}
