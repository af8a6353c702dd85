package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** See {@link LateAbortTest} for what happens to the stream. */
@ExtendWith(ExpectedToFail.class)
class LateAbortIssues {
    @Test
    void anEventOnThreeDisksSurvivesTheRollbackOfOne() {
        var scene = new LateAbortTest();
        scene.rollBackPastAJointAppend("on three disks");
        scene.cluster.runFor(ofSeconds(90));

        scene.stream
                .tryReadAll()
                .ifPresent(events -> assertThat(events).as("a read").contains("on three disks"));
    }
}
