package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimClient;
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
    void aMachineThatRebootsBesideADeadPeerServesAgain() {
        replicate();

        cluster.node("c").crash();
        cluster.runFor(ofSeconds(1));
        cluster.node("b").crash();
        cluster.node("b").start();
        cluster.runUntil(cluster.node("b")::isServing);
        cluster.runFor(ofMinutes(5));

        assertThat(cluster.await(stream.append("second")))
                .as("an append, four minutes after the grace period")
                .isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void aSoleOwnerThatRebootsBesideADeadWitnessServesAgain() {
        var three = SimulatedCluster.of(1, "a", "b", "c");
        SimStream alone = three.createStreamOn("a");
        three.runFor(ofSeconds(3));

        three.node("c").crash();
        three.node("a").crash();
        three.node("a").start();
        three.runFor(ofMinutes(5));

        assertThat(three.await(alone.append("first"))).isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void aClusterOfOneNodeTakesAppendsWithoutTheRegistry() {
        var one = SimulatedCluster.of(1, "a");
        SimStream alone = one.createStreamOn("a");

        one.registry().stop();

        assertThat(one.await(alone.append("first"))).isEqualTo(SimClient.Outcome.STORED);
    }

    private void replicate() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
    }
}
