package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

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
    void aProcessThatRestartsBesideADeadPeerServesAgain() {
        replicate();

        cluster.node("c").kill();
        cluster.runFor(ofSeconds(1));
        cluster.node("b").kill();
        cluster.node("b").start();
        cluster.runUntil(cluster.node("b")::isServing);
        cluster.runFor(ofMinutes(5));

        assertThat(cluster.await(stream.append("second")))
                .as("an append, four minutes after the grace period")
                .isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void aStreamInMidPromotionFailsOverWithoutTheRegistry() {
        replicate();
        stream.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        new Move(cluster, stream, "a", "b", "d").runTo(Move.Step.JOINT);
        cluster.registry().stop();
        cluster.runFor(ofSeconds(15));
        assumeTrue(stream.isMoving());
        stream.appendAndAwaitAck("before the leader dies");

        cluster.node("a").kill();
        cluster.runFor(ofSeconds(30));

        assertThat(cluster.await(stream.append("after")))
                .as("an append, while both quorums have a majority")
                .isEqualTo(SimClient.Outcome.STORED);
    }

    private void replicate() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
    }
}
