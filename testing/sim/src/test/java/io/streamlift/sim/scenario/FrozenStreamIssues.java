package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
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
    void aStreamWhoseOnlyCopyIsDamagedMoves() {
        Traffic.fill(stream, 64);
        cluster.runFor(ofMinutes(4));
        SimNode owner = cluster.node("a");
        for (int flips = 0; flips < 100 && owner.canReadAllOf(stream); flips++) {
            owner.rotHistory();
        }
        assumeFalse(owner.canReadAllOf(stream));

        stream.moveTo("b");
        cluster.runFor(ofSeconds(60));

        assertThat(stream.isSettledOn("b")).as("the move has ended").isTrue();
    }

    @Test
    void aStreamThatWaitsForAMemberToCatchUpIsCountedAsWaiting() {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.node("b").killProcess();
        Traffic.fill(stream, 24_000);
        cluster.node("a").disk().slowTo(ofMillis(80), ofMillis(90));
        cluster.node("b").start();
        cluster.runFor(ofSeconds(1));

        cluster.node("c").killProcess();
        var append = stream.append("waits");
        cluster.runFor(ofSeconds(8));
        assumeFalse(append.getNow(null) == SimClient.Outcome.STORED);
        assumeTrue(stream.inspectOn("b").end() < 24_000);

        assertThat(cluster.registry().status().waiting())
                .as("streams that wait")
                .isOne();
    }

    @Test
    void aStreamAtFactorOneMovesThoughItsOwnerReachesNoOtherNode() {
        cluster.isolate("a");
        stream.moveTo("b");
        cluster.runFor(ofSeconds(30));

        assertThat(stream.isSettledOn("b")).as("the move has ended").isTrue();
    }
}
