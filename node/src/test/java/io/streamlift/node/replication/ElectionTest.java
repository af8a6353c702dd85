package io.streamlift.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Logs;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.Run;
import io.streamlift.node.log.SliceNotes;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.TestReplicas;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 1 stands for election. */
class ElectionTest implements Election.Listener {
    private static final Ballot OLD = new Ballot(1, false, 1, 2, 1);
    private static final Ballot OWN = new Ballot(1, false, 2, 1, 1);
    private static final StreamRecord THREE = new StreamRecord(1, NodeList.of(1, 2, 3), NodeList.EMPTY);

    private final FakeNode node = new FakeNode();
    private Replica replica = TestReplicas.of(Logs.STREAM, THREE);
    private String outcome = "open";

    @Override
    public void won(Ballot ballot, boolean adopted) {
        outcome = adopted ? "won with another log" : "won";
    }

    @Override
    public void yieldTo(int betterVoter) {
        outcome = "yielded to " + betterVoter;
    }

    @Test
    void nobodyIsAskedBeforeTheCandidatesOwnPromiseIsDurable() {
        Election.above(node, replica, false, OLD, this).start();
        assertThat(replica.state().promised()).isEqualTo(OWN);
        assertThat(node.takeSent()).isEmpty();

        node.flush();
        assertThat(node.takeSent()).containsExactly(prepareTo(2), prepareTo(3));
        assertThat(outcome).isEqualTo("open");
    }

    @Test
    void onlyAMembersVoteForThisBallotCounts() {
        Election election = stand(false);
        election.voted(2, new StreamMessage.Vote(OLD, Point.START, NodeList.EMPTY, 0));
        election.voted(4, vote(Point.START));
        assertThat(outcome).isEqualTo("open");

        election.voted(2, new StreamMessage.Vote(OWN, Point.START, NodeList.EMPTY, 7));
        assertThat(outcome).isEqualTo("won");
        assertThat(replica.state().expiredBelow()).isEqualTo(7);
    }

    @Test
    void anUnprovenVoterCountsOnlyBesideThoseItNeeds() {
        Election election = stand(false);
        election.voted(2, new StreamMessage.Vote(OWN, Point.START, NodeList.of(1, 3), 0));
        assertThat(outcome).isEqualTo("open");

        election.voted(3, vote(Point.START));
        assertThat(outcome).isEqualTo("won");
    }

    @Test
    void theBestLogIsAdoptedFromItsVoterBeforeTheElectionIsWon() {
        Election election = stand(false);
        election.voted(2, vote(new Point(OLD, 3)));
        assertThat(node.takeSent())
                .containsExactly(new FakeNode.Sent(2, new StreamMessage.Fetch(OWN, new Point(OLD, 3), Point.START)));

        election.fetched(3, firstEvents(3, 0));
        assertThat(outcome).isEqualTo("open");
        election.fetched(2, firstEvents(3, 0));
        assertThat(outcome).isEqualTo("won with another log");
        assertThat(replica.log().last()).isEqualTo(new Point(OLD, 3));
    }

    @Test
    void aCandidateThatIsFarBehindLetsTheBetterVoterLead() {
        Election election = stand(false);
        election.voted(3, vote(new Point(OLD, 5_000)));
        election.fetched(3, firstEvents(3, 5_000));

        assertThat(outcome).isEqualTo("yielded to 3");
    }

    @Test
    void soDoesOneWhoseDiskIsFull() {
        node.hasRoom = false;
        Election election = stand(false);
        election.voted(3, vote(new Point(OLD, 3)));
        election.fetched(3, firstEvents(3, 3));

        assertThat(outcome).isEqualTo("yielded to 3");
        assertThat(replica.log().last()).isEqualTo(Point.START);
    }

    @Test
    void aJointBallotNeedsAMajorityOfBothQuorums() {
        replica = TestReplicas.of(Logs.STREAM, THREE.movedTo(THREE.quorum(), NodeList.of(3, 4, 5)));
        Election election = stand(true);
        var vote = new StreamMessage.Vote(replica.state().promised(), Point.START, NodeList.EMPTY, 0);
        election.voted(4, vote);
        election.voted(5, vote);
        assertThat(outcome).isEqualTo("open");

        election.voted(2, vote);
        assertThat(outcome).isEqualTo("won");
    }

    @Test
    void aLoneOwnerWinsItsJointBallotUnopposed() {
        replica = TestReplicas.of(Logs.STREAM, new StreamRecord(2, NodeList.of(1), NodeList.of(1, 2, 3)));
        stand(true);

        assertThat(outcome).isEqualTo("won");
    }

    @Test
    void votersAreAskedAgainOnlyOnceTheirSilenceShowsALoss() {
        Election election = stand(false);
        node.nowMillis += 1_000;
        election.tick();
        assertThat(node.takeSent()).isEmpty();

        node.echoed = true;
        election.tick();
        assertThat(node.takeSent()).containsExactly(prepareTo(2), prepareTo(3));
    }

    @Test
    void aCancelledElectionIsNeverWon() {
        Election election = stand(false);
        election.cancel();
        election.voted(2, vote(Point.START));

        assertThat(outcome).isEqualTo("open");
    }

    private Election stand(boolean joint) {
        Election election = Election.above(node, replica, joint, OLD, this);
        election.start();
        node.flush();
        node.takeSent();
        return election;
    }

    private static FakeNode.Sent prepareTo(int voter) {
        return new FakeNode.Sent(voter, new StreamMessage.Prepare(OWN));
    }

    private static StreamMessage.Vote vote(Point last) {
        return new StreamMessage.Vote(OWN, last, NodeList.EMPTY, 0);
    }

    private static StreamMessage.Fetched firstEvents(int count, long committed) {
        List<Run> runs = List.of(Run.mark(OLD, 0), new Run(OLD, 0, Logs.events(1, 0, count, 10)));
        return new StreamMessage.Fetched(
                OWN, new LogSlice(Point.START, runs, new Point(OLD, committed)), SliceNotes.NONE);
    }
}
