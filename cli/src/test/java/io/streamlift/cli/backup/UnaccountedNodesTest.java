package io.streamlift.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnaccountedNodesTest {
    private static final NodeList QUORUM = NodeList.of(1, 2, 3);

    @Test
    void twoFollowersAndTheirLeaderAreTheWholeQuorum() {
        assertThat(present(NodeList.of(1), QUORUM, QUORUM)).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void oneFollowerMayBeEither() {
        assertThat(present(NodeList.of(1), QUORUM)).containsExactly(1);
    }

    @Test
    void aDirectoryThatShowsNothingStandsForNobody() {
        assertThat(present(NodeList.of(1), QUORUM, NodeList.EMPTY)).containsExactly(1);
    }

    private static int[] present(NodeList... possibleIds) {
        return UnaccountedNodes.certainlyAmong(List.of(possibleIds)).stream().toArray();
    }
}
