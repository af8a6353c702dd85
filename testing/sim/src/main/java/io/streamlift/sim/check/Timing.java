package io.streamlift.sim.check;

/** What the injected faults have done to the measuring of time on the machines that have held one stream. */
public interface Timing {
    /** Nothing has gone wrong. */
    Timing SOUND = new Timing() {};

    /** How much of the time since then the machines may have been unable to measure. An event may expire that much late. */
    default long unmeasuredMillis(long sinceNanos) {
        return 0;
    }

    /** What comes on top of that for an event that was stored between those two moments, if nobody ever heard its node's count. */
    default long unreportedMillis(long begunNanos, long placedNanos) {
        return 0;
    }

    /** Whether any timer has run fast, which is the only excuse for an early expiry. */
    default boolean hasHadAFastTimer() {
        return false;
    }

    /** Whether the stamps of two events that were stored since then tell how far apart that was. */
    default boolean stampsAreRight(long sinceNanos) {
        return true;
    }
}
