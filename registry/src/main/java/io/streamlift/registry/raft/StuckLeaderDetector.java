package io.streamlift.registry.raft;

import java.util.Arrays;

/**
 * Notices a leader that gets nothing done although it is answered. Its heartbeats would keep the others from ever electing another. A
 * leader commits a tick several times a second, so it always has something to do.
 *
 * <p>A registry that is merely slow must not get an election from this. So any step forward starts the wait again, a wait for a disk does
 * not count, nor does the time in which this process did not run, and each term that ends so doubles the next wait.
 */
final class StuckLeaderDetector {
    /** In election timeouts: ten seconds, unless the members are all slow. */
    private static final int FIRST_WAIT_TIMEOUTS = 20;

    private static final int LONGEST_WAIT_TIMEOUTS = 16 * FIRST_WAIT_TIMEOUTS;

    private int waitTimeouts = FIRST_WAIT_TIMEOUTS;
    private long term = -1;
    private long[] indexes = {};
    private long lookedNanos;
    private long stoodNanos;
    private volatile long stuckTerm = -1;

    /** Notes work that no index shows, such as a flush under way or a piece of a snapshot. */
    synchronized void sawWork() {
        stoodNanos = 0;
    }

    /**
     * To be called several times in a timeout. Says true once, when the leader turns out to be stuck.
     *
     * @param latest the indexes that a leader's work raises
     */
    synchronized boolean look(long inTerm, long[] latest, long nowNanos, long timeoutNanos) {
        if (inTerm < term || isStuck(inTerm)) {
            return false;
        }
        stoodNanos = inTerm == term && Arrays.equals(latest, indexes)
                ? stoodNanos + Math.clamp(nowNanos - lookedNanos, 0, timeoutNanos)
                : 0;
        term = inTerm;
        indexes = latest;
        lookedNanos = nowNanos;
        if (stoodNanos <= waitTimeouts * timeoutNanos) {
            return false;
        }
        stuckTerm = inTerm;
        waitTimeouts = Math.min(2 * waitTimeouts, LONGEST_WAIT_TIMEOUTS);
        return true;
    }

    /** It stays so for the rest of that term. */
    boolean isStuck(long inTerm) {
        return stuckTerm == inTerm;
    }
}
