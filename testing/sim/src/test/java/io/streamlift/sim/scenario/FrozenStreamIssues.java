package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Streams that do not serve, though their events are safe and within reach. */
@ExtendWith(ExpectedToFail.class)
class FrozenStreamIssues {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void theTrueDiskServesAfterAnOldCopyHasAcknowledgedAWrite() {
        assertThat(new TrueDiskAfterCopyTest().startTheTrueDiskAfterAWrite().tryReadAll())
                .as("a read")
                .isPresent();
    }

    @Test
    void aStreamAtFactorOneMovesThoughItsOwnerReachesNoOtherNode() {
        cluster.isolate("a");
        stream.moveTo("b");
        cluster.runFor(ofSeconds(30));

        assertThat(stream.isSettledOn("b")).as("the move has ended").isTrue();
    }
}
