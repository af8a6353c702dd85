package io.streamlift.registry.raft;

import io.streamlift.registry.wire.LogEnd;

/**
 * The most that a restarted member can have forgotten, as told by the others. It stands in for the member's own disk,
 * which may be an old copy: the member takes part only in what it could have taken part in had it remembered all this.
 *
 * @param term it may have voted in this term, and in no later one
 * @param log it may have acknowledged entries up to here
 */
public record VoteWatermark(long term, LogEnd log) {
    /** For an id that has never voted, and for a directory that the operator vouches for. */
    public static final VoteWatermark NONE = new VoteWatermark(0, LogEnd.EMPTY);

    /** Each of the two is high enough, so the lower is too. */
    public VoteWatermark lowest(VoteWatermark other) {
        return new VoteWatermark(Math.min(term, other.term), log.reaches(other.log) ? other.log : log);
    }

    public VoteWatermark highest(VoteWatermark other) {
        return new VoteWatermark(Math.max(term, other.term), log.reaches(other.log) ? log : other.log);
    }

    boolean allowsLeader(long leaderTerm) {
        return leaderTerm >= term;
    }

    /**
     * It catches up before it votes, for itself or another (P5); Raft then sees to it that the candidate has no less. A trial vote
     * binds nobody, so its term does not matter.
     */
    boolean allowsVote(LogEnd own, long candidateTerm, boolean trial) {
        return own.reaches(log) && (trial || candidateTerm > term);
    }
}
