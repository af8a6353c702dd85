package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovery puts a stream on one node, and repair then gives it back its factor. */
class RecoveredFactorTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void itIsDegradedUntilThereAreNodesForItsFactor() {
        recoverOnTheOnlyNodeLeft();
        cluster.registry().stop();
        cluster.registry().start();
        assertThat(cluster.registry().status().degraded()).isOne();

        cluster.healAndVerify();

        assertThat(stream.isSettledOn("a", "b", "c")).isTrue();
        assertThat(cluster.registry().status().degraded()).isZero();
        cluster.node("c").crash();
        assertThat(stream.readAll()).containsExactly("old", "new", "healed");
    }

    @Test
    void aWaveToFactorOneLeavesItThere() {
        recoverOnTheOnlyNodeLeft();

        stream.moveTo("c");
        cluster.runFor(ofSeconds(2));
        assertThat(cluster.registry().status().degraded()).isZero();
        cluster.healAndVerify();
        cluster.runFor(ofMinutes(2));

        assertThat(stream.isSettledOn("c")).isTrue();
    }

    private void recoverOnTheOnlyNodeLeft() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("old");
        cluster.runFor(ofSeconds(3));
        for (String lost : List.of("a", "b")) {
            cluster.node(lost).wipeDisk();
            cluster.node(lost).retire();
        }
        cluster.runFor(ofSeconds(3));
        stream.recoverOn("c");
        stream.appendAndAwaitAck("new");
    }
}
