package io.streamlift.client.core;

/**
 * Whether calls should pass over one node because it is demoted. A client does not know the factor of a stream that is at its home. A
 * detour for one with a single copy costs a hop and a lookup in the registry for nothing. While many end so, as in the middle of a wave,
 * only a few are made, to notice when that changes.
 */
final class Detours {
    private static final int OUTCOMES_REMEMBERED = 16;
    private static final int CALLS_PER_TRIAL = 16;
    private static final double MOST_WASTED_SHARE = 0.2;

    private boolean demoted;
    private double wastedShare;
    private int callsSinceTrial;

    void setDemoted(boolean isDemoted) {
        demoted = isDemoted;
    }

    boolean isDemoted() {
        return demoted;
    }

    boolean takeTurn() {
        callsSinceTrial = (callsSinceTrial + 1) % CALLS_PER_TRIAL;
        return wastedShare < MOST_WASTED_SHARE || callsSinceTrial == 0;
    }

    /** {@code wasted} says that the demoted node served the call after all. */
    void ended(boolean wasted) {
        wastedShare += ((wasted ? 1 : 0) - wastedShare) / OUTCOMES_REMEMBERED;
    }
}
