package io.streamlift.node.leader;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.move.Move;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replication.Election;
import io.streamlift.node.replication.LocalNode;
import io.streamlift.node.replication.PreVote;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;

/** How a {@link Leader} comes by its ballots: it holds the pre-vote and the election. One that only resumes a ballot has none. */
final class Candidacy implements PreVote.Listener, Election.Listener {
    private final LocalNode node;
    private final Leader leader;
    private final Replica replica;

    /** The highest ballot of another node that is known to exist. */
    private Ballot seen = Ballot.NONE;

    Candidacy(LocalNode node, Leader leader, Replica replica) {
        this.node = node;
        this.leader = leader;
        this.replica = replica;
    }

    void preVote() {
        leader.endBallot();
        PreVote preVote = new PreVote(node, replica, this);
        leader.enter(new Phase.PreVoting(preVote));
        preVote.ask();
    }

    /** Seeks a ballot above the given one without asking anyone first. */
    void takeOver(Ballot above) {
        leader.endBallot();
        seen = seen.max(above);
        seekBallot(false);
    }

    void seekJointBallot() {
        leader.endBallot();
        seekBallot(true);
    }

    /** For a lone owner whose move has just been promoted, and which needs no votes. */
    void takeFirstTerm() {
        node.count(Stat.FIRST_TERMS);
        leader.endBallot();
        stand(Election.ofFirstTerm(node, replica, this));
    }

    /** Starts an election, unless a move must first be witnessed or aborted; then the registry's answer leads back here. */
    void seekBallot(boolean wantsJoint) {
        Ballot highest = seen.max(replica.state().promised());
        if (highest.equals(Ballot.finalOf(replica.record().epoch()))) {
            // Only the next epoch can have a leader. Whoever has promised this sees to it that there is one.
            node.promise(replica, highest);
            return;
        }
        boolean alreadyJoint =
                highest.joint() && highest.epoch() == replica.record().epoch();
        boolean joint = wantsJoint || alreadyJoint;
        Move move = leader.beginMove();
        if (move == null || move.prepareFor(joint, alreadyJoint)) {
            stand(Election.above(node, replica, joint, seen, this));
        }
    }

    private void stand(Election election) {
        leader.enter(new Phase.Electing(election));
        election.start();
    }

    @Override
    public void preVoteWon(Ballot highest) {
        int last = replica.state().promised().node();
        if (last != node.self() && last != NodeList.NOBODY) {
            node.count(Stat.TAKEOVERS);
        }
        takeOver(highest);
    }

    @Override
    public void preVoteLost(int liveLeader) {
        node.count(Stat.CANVASSES_DENIED);
        leader.resign(liveLeader);
    }

    @Override
    public void won(Ballot ballot, boolean adopted) {
        leader.beginTerm(ballot, adopted);
    }

    @Override
    public void yieldTo(int betterVoter) {
        node.count(Stat.ELECTIONS_YIELDED);
        leader.handOver(betterVoter);
    }
}
