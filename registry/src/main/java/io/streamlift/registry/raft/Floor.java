package io.streamlift.registry.raft;

import io.streamlift.registry.wire.LogEnd;

/**
 * The most that a restarted member can have forgotten, as told by the others. It stands in for the member's own disk,
 * which may be an old copy: the member takes part only in what it could have taken part in had it remembered all this.
 *
 * @param term it may have voted in this term, and in no later one
 * @param log it may have acknowledged entries up to here
 * @param leaderless whether there was no leader to catch up from, so that it must help to elect one first
 */
public record Floor(long term, LogEnd log, boolean leaderless) {
    /** For an id that has never voted, and for a directory that the operator vouches for. */
    public static final Floor NONE = new Floor(0, LogEnd.EMPTY, true);

    /** Each of the two is high enough, so the lower is too. */
    public Floor lowest(Floor other) {
        return new Floor(
                Math.min(term, other.term), log.reaches(other.log) ? other.log : log, leaderless || other.leaderless);
    }

    boolean allowsLeader(long leaderTerm) {
        return leaderTerm >= term;
    }

    /** Holds for its own candidacy as for another's. A trial vote binds nobody, so its term does not matter. */
    boolean allowsVote(LogEnd own, LogEnd candidate, long candidateTerm, boolean trial) {
        return (leaderless || own.reaches(log)) && candidate.reaches(log) && (trial || candidateTerm > term);
    }
}
