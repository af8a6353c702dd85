package io.streamlift.client.core;

/**
 * Whether calls should pass over one node because it is demoted. A client does not know the factor of a stream that is at its home. If
 * most have one copy, each detour would cost a hop and a lookup for nothing, so only a few are made, to notice when that changes.
 */
final class Detours {
    private static final int OUTCOMES_REMEMBERED = 16;
    private static final int CALLS_PER_TRIAL = 16;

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
        return 2 * wastedShare < 1 || callsSinceTrial == 0;
    }

    /** {@code wasted} says that the demoted node served the call after all. */
    void ended(boolean wasted) {
        wastedShare += ((wasted ? 1 : 0) - wastedShare) / OUTCOMES_REMEMBERED;
    }
}
