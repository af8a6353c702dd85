package io.streamlift.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Logs;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.TestReplicas;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import org.junit.jupiter.api.Test;

/** Node 1 asks nodes 2 and 3 whether to take over. */
class PreVoteTest implements PreVote.Listener {
    private static final Ballot LAST = new Ballot(1, false, 4, 3, 1);

    private final FakeNode node = new FakeNode();
    private final PreVote preVote = new PreVote(
            node, TestReplicas.of(Logs.STREAM, new StreamRecord(1, NodeList.of(1, 2, 3), NodeList.EMPTY)), this);
    private String outcome = "open";

    @Override
    public void preVoteWon(Ballot highest) {
        outcome = "won above " + highest;
    }

    @Override
    public void preVoteLost(int leader) {
        outcome = "lost to " + leader;
    }

    @Test
    void itIsWonWhenAMajoritySeesNoLeader() {
        preVote.heard(2, seeing(NodeList.NOBODY));

        assertThat(outcome).isEqualTo("won above " + LAST);
    }

    @Test
    void oneBadLinkDeposesNobody() {
        node.dead.add(3);
        preVote.heard(2, seeing(3));

        assertThat(outcome).isEqualTo("open");
    }

    @Test
    void aLeaderThatAnswersEndsIt() {
        preVote.heard(3, seeing(3));

        assertThat(outcome).isEqualTo("lost to 3");
    }

    @Test
    void anUnprovenCandidateCannotWinWithoutThePeersThatItNeeds() {
        node.dead.add(3);
        node.requiredPeers = NodeList.of(2, 3);
        preVote.heard(2, seeing(NodeList.NOBODY));

        assertThat(outcome).isEqualTo("open");
        assertThat(preVote.isHopeless()).isTrue();
    }

    private static StreamMessage.PreVoteResponse seeing(int leader) {
        return new StreamMessage.PreVoteResponse(leader, LAST, NodeList.EMPTY);
    }
}
