package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An idle stream is moving to d alone while the registry is down, and d loses its disk. No member of the stream's quorum
 * fails. In the controls somebody reads the stream before the registry is back, which calls the move off.
 */
class DeadTargetTest {
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void aLoneOwnerKeepsItsStreamIfTheTargetHasBeenDeadForTenMinutes(long seed, boolean idle) {
        loseTheTarget(seed, idle, 600, "a");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void aQuorumOfThreeKeepsItsStreamIfTheTargetHasBeenDeadForSixSeconds(long seed, boolean idle) {
        loseTheTarget(seed, idle, 6, "a", "b", "c");
    }

    private static void loseTheTarget(long seed, boolean idle, int deadSeconds, String... quorum) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c", "d");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("acknowledged");
        stream.moveAndAwaitSettled(quorum);
        cluster.runFor(ofSeconds(3));

        new Move(cluster, stream, "d").runTo(Move.Step.JOINT);
        cluster.registry().stop();
        cluster.runFor(ofSeconds(4));
        cluster.node("d").wipeDisk();
        if (!idle) {
            cluster.node("a").door().readLast(stream, true);
        }
        cluster.runFor(ofSeconds(deadSeconds));
        cluster.registry().start();
        cluster.runFor(ofSeconds(15));
        cluster.node("d").retire();
        cluster.runFor(ofSeconds(2));

        assertThat(stream.tryReadAll()).hasValue(List.of("acknowledged"));
    }
}
