package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** See {@link LateAbortTest} for what happens to the stream. The owner's witnesses lose what they knew as well. */
@ExtendWith(ExpectedToFail.class)
class LateAbortIssues {
    @Test
    void aCopyThatHasLeftMendsNoLaterOwnerWithForgottenEvents() {
        LateAbortTest before = new LateAbortTest();
        SimulatedCluster cluster = before.cluster;
        SimStream stream = before.stream;
        before.rollBackPastAJointAppend("old".repeat(10_000), true);
        SimNode d = cluster.addNode("d", Hardware.ordinary("zone", 1));
        d.start();
        cluster.runFor(ofSeconds(3));
        stream.appendAndAwaitAck("new".repeat(10_000));
        stream.moveAndAwaitSettled("d");
        cluster.runFor(ofSeconds(15));
        for (int flips = 0; flips < 10; flips++) {
            d.rotHistory();
        }
        cluster.runFor(ofSeconds(90));

        stream.tryReadAll()
                .ifPresent(events -> assertThat(events.stream().map(text -> text.substring(0, 3)))
                        .contains("new"));
    }
}
