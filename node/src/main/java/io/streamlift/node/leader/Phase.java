package io.streamlift.node.leader;

import io.streamlift.node.replication.Election;
import io.streamlift.node.replication.LeaderTerm;
import io.streamlift.node.replication.PreVote;

/**
 * How far a {@link Leader} has come with its ballot.
 *
 * <pre>
 *   pre-voting -> (waiting, in mid-move) -> electing -> leading -> electing ...
 *   any of them -> over
 * </pre>
 */
sealed interface Phase {
    Phase WAITING = new Waiting();
    Phase OVER = new Over();

    /** It asks whether the stream needs a new leader. */
    record PreVoting(PreVote preVote) implements Phase {}

    /** It is between ballots, or the registry must first witness or abort a move. */
    record Waiting() implements Phase {}

    record Electing(Election election) implements Phase {}

    record Leading(LeaderTerm term) implements Phase {}

    /** It has resigned, retired or been evicted, and never does anything again. */
    record Over() implements Phase {}
}
