package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Streams that do not serve, though their events are safe and within reach. */
@ExtendWith(ExpectedToFail.class)
class FrozenStreamIssues {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aClusterOfOneNodeTakesAppendsWithoutTheRegistry() {
        var one = SimulatedCluster.of(1, "a");
        SimStream alone = one.createStreamOn("a");

        one.registry().stop();

        assertThat(one.await(alone.append("first"))).isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void theTrueDiskServesAfterAnOldCopyHasAcknowledgedAWrite() {
        assertThat(new TrueDiskAfterCopyTest().startTheTrueDiskAfterAWrite().tryReadAll())
                .as("a read")
                .isPresent();
    }

    @Test
    void aSoleOwnerThatReachesNobodyButItsClientsServesThem() {
        cluster.runFor(ofSeconds(3));

        cluster.registry().stop();
        cluster.isolate("a");

        assertThat(cluster.await(stream.append("first"))).isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void aSoleOwnerWhoseWitnessesDieWithoutTheRegistryTurnsToOtherPeers() {
        var six = SimulatedCluster.of(1, "a", "b", "c", "d", "e", "f");
        SimStream alone = six.createStreamOn("a");
        six.runFor(ofSeconds(3));

        six.registry().stop();
        Stream.of("b", "c", "d", "e").forEach(name -> six.node(name).crash());
        six.runFor(ofSeconds(10));

        assertThat(six.await(alone.append("first"))).isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void aClusterOfOneNodeServesALightLoadPromptlyWhileTheRegistryIsSlow() {
        RegistryOffThePathTest.requireALightLoadServedBesideCreations(_ -> {});
    }

    @Test
    void aClusterOfOneNodeIsReadWithoutTheRegistry() {
        var one = SimulatedCluster.of(1, "a");
        SimStream alone = one.createStreamOn("a");
        alone.appendAndAwaitAck("first");

        one.registry().stop();

        assertThat(alone.tryReadAll()).isPresent();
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
    void aStreamWhoseLeaderRestartedInATruncationIsReadWithoutTheRegistry() {
        stream.appendAndAwaitAck("first", "second");
        SimNode a = cluster.node("a");
        var asked = new AtomicBoolean();
        cluster.registry().onAsked(_ -> asked.set(true));
        var _ = stream.retain(Request.ANY_POSITION, new RetentionChange(1, null, false));
        cluster.runUntil(asked::get);
        a.killProcess();
        cluster.cut(cluster.client().endpoint(), a.endpoint());
        a.start();
        cluster.runUntil(a::isServing);
        cluster.registry().stop();
        cluster.network().heal();

        assertThat(stream.tryReadAll()).as("a read").isPresent();
    }

    @Test
    void theLastEventIsReadBesideAFullMemberThoughItsLeaderRestartedJustAfterIt() {
        var scenario = new FullAndBehindTest();
        scenario.loseTheCommitPoint();

        assertThat(scenario.read(Request.END, 1, true)).as("a read").isPresent();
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
    void aSoleOwnerWhoseProcessRestartsServesThoughItsWitnessesAreDown() {
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
        Stream.of("b", "c", "d").forEach(name -> cluster.node(name).crash());
        cluster.node("a").killProcess();
        cluster.node("a").start();
        cluster.runFor(ofSeconds(20));

        assertThat(stream.tryReadAll()).as("a read").isPresent();
    }

    @Test
    void aSoleOwnerDoesNotWaitForADeadTargetThoughItsWitnessesTestifyOnlyAfterItsBoot() {
        cluster.runFor(ofSeconds(3));
        stream.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        new Move(cluster, stream, "a", "b", "c").runTo(Move.Step.JOINT);
        Stream.of("a", "c").map(cluster::node).forEach(SimNode::crash);
        Stream.of("b", "d").map(cluster::node).forEach(SimNode::pause);
        cluster.node("a").start();
        cluster.runUntil(cluster.node("a")::isServing);
        Stream.of("b", "d").map(cluster::node).forEach(SimNode::resume);
        cluster.runFor(ofSeconds(10));

        assertThat(cluster.await(stream.append("after"))).isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void aStreamAtFactorOneMovesThoughItsOwnerReachesNoOtherNode() {
        cluster.isolate("a");
        stream.moveTo("b");
        cluster.runFor(ofSeconds(30));

        assertThat(stream.isSettledOn("b")).as("the move has ended").isTrue();
    }

    private void replicate() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
    }
}
