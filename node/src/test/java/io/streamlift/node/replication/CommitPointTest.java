package io.streamlift.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import org.junit.jupiter.api.Test;

/** The rule for committing. Each array has how far the nodes 1, 2, 3 and so on hold the log. */
class CommitPointTest {
    private static final long NO_MARK = Progress.BEFORE_MARK;
    private static final StreamRecord MOVING = new StreamRecord(2, NodeList.of(1, 2, 3), NodeList.of(3, 4, 5));

    private final Voters three = new Voters(new StreamRecord(1, NodeList.of(1, 2, 3), NodeList.EMPTY), false);

    @Test
    void itIsTheFurthestEndThatAMajorityHolds() {
        assertThat(three.commitPoint(new long[] {9, 5, 7}, 0)).isEqualTo(7);
        assertThat(three.commitPoint(new long[] {NO_MARK, 9, 9}, 0)).isEqualTo(9);
    }

    @Test
    void nothingIsCommittedBeforeTheMark() {
        assertThat(three.commitPoint(new long[] {9, NO_MARK, NO_MARK}, NO_MARK)).isEqualTo(NO_MARK);
    }

    @Test
    void itNeverFalls() {
        assertThat(three.commitPoint(new long[] {9, 2, NO_MARK}, 6)).isEqualTo(6);
    }

    @Test
    void anUnprovenMemberCountsOnlyAsFarAsThoseItNeeds() {
        three.setNeeds(2, NodeList.of(1, 3));

        assertThat(three.commitPoint(new long[] {9, 9, 4}, 0)).isEqualTo(4);
    }

    @Test
    void syncNodesCountOnlyUnderAJointBallotAndThenBothQuorumsDo() {
        assertThat(new Voters(MOVING, false).commitPoint(new long[] {9, 3, 3, 9, 9}, 0))
                .isEqualTo(3);
        assertThat(new Voters(MOVING, true).commitPoint(new long[] {9, 3, 3, 9, 9}, 0))
                .isEqualTo(3);
        assertThat(new Voters(MOVING, true).commitPoint(new long[] {9, 9, 2, 5, 1}, 0))
                .isEqualTo(2);
    }
}
