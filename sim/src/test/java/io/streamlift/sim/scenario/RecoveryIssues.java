package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Intact events that {@code stream recover} does not keep. */
@ExtendWith(ExpectedToFail.class)
class RecoveryIssues {
    @Test
    void aSecondRecoveryUsesACopyThatWasOnlyShorterThanTheFirstOneChose() {
        SimStream stream = PassedOverCopy.create().stream();
        assumeTrue(stream.isLost() && stream.inspectOn("c").end() == 1);

        assertThat(stream.planRecovery(List.of()).end()).as("events kept").isEqualTo(1);
    }
}
