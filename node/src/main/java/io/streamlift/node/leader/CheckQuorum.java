package io.streamlift.node.leader;

import io.streamlift.node.move.Move;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replication.AnswerTimes;
import io.streamlift.node.replication.LeaderTerm;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;

/** Ends a leader that has lost touch with its majority, whatever the pings say. */
final class CheckQuorum {
    private static final long STUCK_MILLIS = 1_200;

    /** When no client waits, so that a slow moment does not undo background work. */
    private static final long UNHURRIED_STUCK_MILLIS = 8_000;

    /** An election waits for two flushes in turn, and each may first wait for one that is under way. */
    private static final int ANSWERS_PER_STEP = 4;

    private static final long JOINT_CONFIRM_MILLIS = 500;

    private final LeaderContext shard;
    private final Leader leader;
    private final Replica replica;
    private long reached;
    private long reachedMillis;

    CheckQuorum(LeaderContext shard, Leader leader, Replica replica) {
        this.shard = shard;
        this.leader = leader;
        this.replica = replica;
    }

    /**
     * The rule for tails, among others: a leader that cannot reach its majority sends everyone elsewhere. It must be
     * called regularly, and says whether the leader has ended.
     */
    boolean giveUpIfStuck(boolean inDemand, long nowMillis) {
        StreamRecord record = replica.record();
        LeaderTerm term = leader.term();
        boolean cutOff = !record.quorum().majority(shard.peers::isAlive);
        boolean stuck = isStuck(inDemand, nowMillis) || shard.journal.isStalled();
        // A sole owner has nowhere to send anyone. Its requests time out one by one.
        boolean mayDoBetter =
                record.factor() > 1 || term == null || mayHaveLeftTailsBehind() || mayHaveLostTailsToACopy();
        if (!cutOff && !(stuck && mayDoBetter)) {
            return false;
        }
        shard.stats.count(term == null ? Stat.ELECTIONS_FAILED : Stat.LEADERS_ISOLATED);
        Move move = leader.move();
        if (move != null
                && leader.isLeaderOrCandidate()
                && replica.state().promised().joint()) {
            move.abort("its leader could not reach a majority");
        }
        // The others may be silent because the stream has moved.
        shard.records.refresh(replica.stream());
        int successor = record.quorum().first(node -> node != shard.self() && shard.peers.isAlive(node));
        // With a majority in reach it would resume this ballot at the next request, and get no further.
        if (cutOff || term == null || term.members().canCommit() || !Handovers.toAny(leader, successor)) {
            leader.resign(NodeList.NOBODY);
        }
        return true;
    }

    /** Whether the leader owes its tails a round. */
    boolean mustConfirm(long nowMillis) {
        return mayHaveLeftTailsBehind() && nowMillis - leader.confirmedMillis() >= JOINT_CONFIRM_MILLIS;
    }

    /** Starts the wait afresh. */
    void note(long nowMillis) {
        LeaderTerm term = leader.term();
        reached = term == null ? 0 : term.checkQuorum();
        reachedMillis = nowMillis;
    }

    private boolean isStuck(boolean inDemand, long nowMillis) {
        Phase phase = leader.phase();
        if (phase instanceof Phase.Leading(var term) && (term.isQuiet() || term.checkQuorum() != reached)) {
            note(nowMillis);
        }
        long idleMillis = Math.min(
                nowMillis - reachedMillis,
                phase instanceof Phase.Electing(var election) ? election.idleMillis() : Long.MAX_VALUE);
        if (idleMillis <= (inDemand ? STUCK_MILLIS : UNHURRIED_STUCK_MILLIS)) {
            return false;
        }
        // If no majority is quicker, another leader or another election would be as slow, and would have to begin
        // afresh.
        return (idleMillis > UNHURRIED_STUCK_MILLIS && !awaitsFlushes(phase))
                || idleMillis
                        >= ANSWERS_PER_STEP
                                * AnswerTimes.millisOfMajority(
                                        shard.replication, replica.record().quorum());
    }

    private boolean awaitsFlushes(Phase phase) {
        return phase instanceof Phase.Electing
                || (phase instanceof Phase.Leading(var term)
                        && !term.hasCommitted(replica.log().last().position()));
    }

    /** P7: the stream may be growing on a copy of this node's disk. */
    private boolean mayHaveLostTailsToACopy() {
        return leader.hasTails() && shard.registryClient.isOutOfTouch() && shard.witnessClient.isStuck();
    }

    /** P7: under a joint ballot the stream may have been promoted, and be growing on nodes that owe this one no word. */
    private boolean mayHaveLeftTailsBehind() {
        return leader.move() != null
                && leader.phase() instanceof Phase.Leading(var term)
                && term.ballot().joint()
                && leader.hasTails();
    }
}
