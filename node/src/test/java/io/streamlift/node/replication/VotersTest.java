package io.streamlift.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import org.junit.jupiter.api.Test;

class VotersTest {
    private static final StreamRecord ABC_TO_CDE = new StreamRecord(2, NodeList.of(1, 2, 3), NodeList.of(3, 4, 5));

    @Test
    void syncNodesDoNotCountUnderAPlainBallot() {
        Voters voters = new Voters(ABC_TO_CDE, false);

        assertThat(carries(voters, 1, 2)).isTrue();
        assertThat(carries(voters, 3, 4, 5)).isFalse();
    }

    @Test
    void aJointBallotNeedsBothMajorities() {
        Voters voters = new Voters(ABC_TO_CDE, true);

        assertThat(carries(voters, 1, 2, 3)).isFalse();
        assertThat(carries(voters, 3, 4, 5)).isFalse();
        assertThat(carries(voters, 1, 3, 4)).isTrue();
    }

    @Test
    void anUnprovenMemberCountsOnlyBesideThoseItNeeds() {
        Voters voters = new Voters(ABC_TO_CDE, false);
        voters.setNeeds(2, NodeList.of(1, 3));

        assertThat(carries(voters, 1, 2)).isFalse();
        assertThat(carries(voters, 1, 3)).isTrue();

        voters.setNeeds(1, NodeList.of(2, 3));
        assertThat(carries(voters, 1, 3)).isFalse();
        assertThat(carries(voters, 1, 2, 3)).isTrue();
    }

    private static boolean carries(Voters voters, int... nodes) {
        return voters.carries(voters.maskOf(NodeList.of(nodes)::contains));
    }
}
