package io.streamlift.node.leader;

import io.streamlift.node.replication.LeaderTerm;
import org.jspecify.annotations.Nullable;

/** Tells when a leader has lost touch with its majority, whatever the pings say. */
final class CheckQuorum {
    private static final long STUCK_MILLIS = 1_200;

    /** When no client waits, so that a slow moment does not undo background work. */
    private static final long UNHURRIED_STUCK_MILLIS = 8_000;

    private long reached;
    private long reachedMillis;

    /** Starts the wait afresh. */
    void note(@Nullable LeaderTerm term, long nowMillis) {
        reached = term == null ? 0 : term.checkQuorum();
        reachedMillis = nowMillis;
    }

    /** Must be asked regularly. */
    boolean isStuck(Phase phase, boolean inDemand, long nowMillis) {
        if (phase instanceof Phase.Leading(var term) && (term.isQuiet() || term.checkQuorum() != reached)) {
            note(term, nowMillis);
        }
        long idleMillis = Math.min(
                nowMillis - reachedMillis,
                phase instanceof Phase.Electing(var election) ? election.idleMillis() : Long.MAX_VALUE);
        return idleMillis > (inDemand ? STUCK_MILLIS : UNHURRIED_STUCK_MILLIS);
    }
}
