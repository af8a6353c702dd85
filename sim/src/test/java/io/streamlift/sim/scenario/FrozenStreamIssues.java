package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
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
    void aSoleOwnerThatRestartsServesAgainBesideADeadSyncNode() {
        stream.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        new Move(cluster, stream, "a", "b", "c").runTo(Move.Step.SYNC);
        cluster.node("c").kill();
        cluster.node("a").kill();
        cluster.node("a").start();
        cluster.runUntil(cluster.node("a")::isServing);
        cluster.runFor(ofMinutes(5));
        assumeTrue(!stream.quorum().contains("c"), "the dead node is not in the quorum");

        assertThat(cluster.await(stream.append("second")))
                .as("an append, while the whole quorum is up")
                .isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void aStreamInAConditionalDeletionTakesAppendsWithoutTheRegistry() {
        replicate();
        cluster.registry().onAsked(_ -> cluster.world().afterNanos(1, cluster.registry()::stop));
        var _ = stream.retain(1, new RetentionChange(Request.END, null, false));
        cluster.runFor(ofSeconds(30));

        assertThat(cluster.await(stream.append("second")))
                .as("an append, while the whole quorum is up")
                .isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void aMemberThatReturnsWhileTheRegistryIsDownCountsAgain() {
        replicate();
        cluster.node("c").pause();
        cluster.runFor(ofSeconds(20));
        cluster.registry().stop();
        cluster.node("c").resume();
        cluster.runFor(ofSeconds(20));

        cluster.node("b").kill();
        cluster.runFor(ofSeconds(20));

        assertThat(cluster.await(stream.append("second")))
                .as("an append, while two members of three are up")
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

    /** A simulated disk takes writes beyond its capacity, so this one is also made to fail them. */
    @Test
    void aNodeWhoseDiskSomethingElseFillsGoesOnServingReads() {
        stream.appendAndAwaitAck("first");

        cluster.node("a").disk().setCapacity(0);
        cluster.node("a").disk().failAfter(0);
        cluster.runFor(ofMinutes(2));

        assertThat(cluster.node("a").isServing()).as("the node serves").isTrue();
    }

    private void replicate() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
    }
}
