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
import io.streamlift.node.replication.FakeNode.Sent;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 1 answers nodes 2 and 3. */
class AcceptorTest {
    private static final Ballot OF_TWO = new Ballot(1, false, 1, 2, 1);
    private static final Ballot OF_THREE = new Ballot(1, false, 2, 3, 1);

    private final FakeNode node = new FakeNode();
    private final Acceptor acceptor = new Acceptor(node);
    private final Replica replica =
            TestReplicas.of(Logs.STREAM, new StreamRecord(1, NodeList.of(1, 2, 3), NodeList.EMPTY));

    @Test
    void neitherAVoteNorAnAcknowledgementLeavesBeforeTheFlush() {
        acceptor.prepare(replica, 2, OF_TWO);
        replicate(OF_TWO, Point.START);
        assertThat(node.takeSent()).isEmpty();

        assertThat(flushed())
                .containsExactly(
                        new Sent(2, new StreamMessage.Vote(OF_TWO, Point.START, NodeList.EMPTY, 0)),
                        new Sent(2, new StreamMessage.Ack(OF_TWO, 1, new Point(OF_TWO, 2), NodeList.EMPTY)));
    }

    @Test
    void theLastLeaderIsToldOfAHigherBallotAndIsThenRefused() {
        acceptor.prepare(replica, 2, OF_TWO);
        acceptor.prepare(replica, 3, OF_THREE);
        Sent refusal = new Sent(2, new StreamMessage.Refusal(OF_THREE));
        assertThat(flushed()).contains(refusal);

        replicate(OF_TWO, Point.START);
        assertThat(flushed()).containsExactly(refusal);
        assertThat(replica.log().last()).isEqualTo(Point.START);
    }

    @Test
    void aPieceBeyondTheEndOfTheLogIsAnsweredWithThatEndAndThePeersThatAreNeeded() {
        node.requiredPeers = NodeList.of(2, 3);
        replicate(OF_TWO, new Point(OF_TWO, 5));
        assertThat(flushed())
                .containsExactly(new Sent(
                        2, new StreamMessage.Mismatch(OF_TWO, 1, Point.START, Point.START, NodeList.of(2, 3))));
    }

    @Test
    void aFullDiskVotesButTakesNoEvents() {
        node.hasRoom = false;
        replicate(OF_TWO, Point.START);
        acceptor.prepare(replica, 3, OF_THREE);
        assertThat(flushed())
                .containsExactly(new Sent(3, new StreamMessage.Vote(OF_THREE, Point.START, NodeList.EMPTY, 0)));
    }

    @Test
    void aCandidateIsServedOnlyTheLogThatWasVoted() {
        replicate(OF_TWO, Point.START);
        flushed();
        acceptor.fetch(replica, 3, new StreamMessage.Fetch(OF_THREE, new Point(OF_TWO, 3), Point.START));
        assertThat(flushed()).isEmpty();

        acceptor.fetch(replica, 3, new StreamMessage.Fetch(OF_THREE, new Point(OF_TWO, 2), Point.START));
        assertThat(flushed()).singleElement().extracting(Sent::body).isInstanceOf(StreamMessage.Fetched.class);
    }

    /** The ballot's owner sends its mark and two events. */
    private void replicate(Ballot ballot, Point after) {
        List<Run> runs = List.of(
                Run.mark(ballot, after.position()),
                new Run(ballot, after.position(), Logs.events(1, after.position(), 2, 10)));
        var message = new StreamMessage.Replicate(
                ballot, 1, new LogSlice(after, runs, Point.START), 0, List.of(), SliceNotes.NONE, 0);
        if (acceptor.admits(replica, ballot.node(), message)) {
            acceptor.follow(replica, ballot.node(), message);
        }
    }

    private List<Sent> flushed() {
        node.flush();
        return node.takeSent();
    }
}
