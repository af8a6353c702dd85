package io.streamlift.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.log.RecoveryPlan.Copy;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryPlanTest {
    private static final StreamRecord RECORD = new StreamRecord(3, NodeList.of(1, 2, 3), NodeList.EMPTY);
    private static final Ballot DEPOSED = new Ballot(3, false, 1, 1, 1);
    private static final Ballot LATEST = new Ballot(3, false, 2, 2, 1);

    /** Both have the first 40 events. Those from there to 50 were acknowledged, and the deposed leader's never were. */
    @Test
    void damageDoesNotLetTheTailOfADeposedLeaderReplaceAcknowledgedEventsUnasked() {
        Copy<String> stale = new Copy<>("stale", 3, 0, new Point(DEPOSED, 60), new Point(DEPOSED, 60));
        Copy<String> damaged = new Copy<>("damaged", 3, 0, new Point(LATEST, 50), new Point(DEPOSED, 20));

        RecoveryPlan<String> plan = RecoveryPlan.of(RECORD, List.of(stale, damaged));

        assertThat(plan.reusesPositions()).isTrue();
        assertThat(plan.keepingPositions().keepsEvents()).isFalse();
        assertThat(plan.keepingPositions().reusesPositions()).isFalse();
        assertThat(plan.keepingPositions().end()).isGreaterThanOrEqualTo(50);
    }

    @Test
    void anAbandonedCopyThatCannotBeReadIsNotTakenForTheEmptyOneThatARecoveryChose() {
        ForcedRecovery empty = new ForcedRecovery(4, ForcedRecovery.fingerprint(Point.START.rank()));
        StreamRecord record = new StreamRecord(4, NodeList.of(4), NodeList.EMPTY, Retention.EVERYTHING, empty);
        Point end = new Point(new Ballot(4, false, 1, 4, 1), 5);
        Copy<String> present = new Copy<>("present", 4, 0, end, end);
        Copy<String> old = new Copy<>("old", 3, 1_000, new Point(LATEST, 1_200), Point.START);

        RecoveryPlan<String> plan = RecoveryPlan.of(record, List.of(present, old));

        assertThat(plan.firstPosition()).isZero();
        assertThat(plan.end()).isEqualTo(5);
        assertThat(plan.abandoned()).containsExactly(old);
    }
}
