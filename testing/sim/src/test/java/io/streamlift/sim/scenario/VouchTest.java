package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.VouchAdvice;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power cut that c does not survive, and the operator's word that no disk has been restored. */
class VouchTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aReplicatedStreamServesWithoutTheDeadNodeAndIsRepaired() {
        replicate();
        cutThePower();
        requireWaiting();

        vouchAndRequireServing();

        assertThat(stream.quorum()).doesNotContain("c");
        cluster.runFor(ofMinutes(2));
        assertThat(stream.quorum()).containsExactlyInAnyOrder("a", "b", "d");
        cluster.healAndVerify();
    }

    @Test
    void soDoesOneWhoseMemberRebootedJustAfterAnotherDiedAndHasBeenLeftInDoubt() {
        replicate();
        b.pause();
        stream.appendAndAwaitAck("missed by b");
        c.crash();
        b.crash();
        b.start();
        requireWaiting();

        vouchAndRequireServing();

        assertThat(stream.readAll()).startsWith("first", "missed by b");
    }

    @Test
    void aLaterStartOnADirectoryFromBeforeTheThirdVersionInheritsNoVouch() {
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
        a.crashKnowingVersion(ClusterVersion.SECOND);
        cluster.nodes().forEach(SimNode::crash);
        a.start();
        cluster.runFor(ofSeconds(1));
        assertThat(a.isServing()).isFalse();
        var _ = cluster.vouching().vouch();

        a.killProcess();
        a.start();
        cluster.runFor(ofSeconds(10));

        assertThat(a.isServing()).isTrue();
        assertThat(stream.tryReadAll()).isEmpty();
    }

    @Test
    void soDoesOneThatWasBeingCopiedToTheDeadNode() {
        stream.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        new Move(cluster, stream, "a", "b", "c").runTo(Move.Step.SYNC);
        cutThePower();
        requireWaiting();

        vouchAndRequireServing();

        cluster.healAndVerify();
    }

    @Test
    void soDoesOneAtFactorOneThatLacksTwoOfItsWitnesses() {
        cluster.runFor(ofSeconds(3));
        cluster.nodes().forEach(SimNode::crash);
        a.start();
        b.start();
        requireWaiting();

        vouchAndRequireServing();

        cluster.healAndVerify();
    }

    @Test
    void theDeadNodeIsThenRetiredWithoutForceAndACleanRestartWaitsForNothing() {
        replicate();
        cutThePower();
        requireWaiting();
        vouchAndRequireServing();

        b.stop();
        cluster.runUntil(() -> !b.isRunning());
        b.start();
        cluster.runFor(ofSeconds(5));
        stream.appendAndAwaitAck("after a restart");

        assertThat(c.askToRetire(false)).isInstanceOf(RegistryReply.Unavailable.class);
        cluster.runFor(ofSeconds(3));
        assertThat(c.askToRetire(false)).isInstanceOf(RegistryReply.Done.class);
    }

    @Test
    void aNodeIsNotCalledProvenUntilItHearsThatTheWaitForARetiredDiskHasEnded() {
        replicate();
        cutThePower();
        cluster.runFor(ofSeconds(10));
        c.retireKeepingDisk();
        cluster.runFor(ofSeconds(10));
        assertThat(stream.inspectOn("b").waitsFor().contains(c.id())).isTrue();

        var _ = cluster.vouching().vouch();

        assertThat(cluster.registry().status().nodes().get(b.id() - 1).proven()).isFalse();
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.registry().status().nodes().get(b.id() - 1).proven()).isTrue();
    }

    @Test
    void anIdleStreamExcludesTheDeadNodeInTimeAndItsNodesAreThenProven() {
        replicateAndRest();
        cutThePower();
        cluster.runFor(ofSeconds(10));
        var _ = cluster.vouching().vouch();
        cluster.runFor(ofSeconds(10));
        assertThat(stream.quorum()).containsExactlyInAnyOrder("a", "b", "c");
        assertThat(cluster.registry().status().waiting()).isZero();
        assertThat(cluster.registry().isReady(b)).isTrue();

        cluster.node("d").crash();
        cluster.runFor(ofSeconds(25));

        assertThat(stream.quorum()).containsExactlyInAnyOrder("a", "b");
        assertThat(cluster.registry().status().nodes().get(b.id() - 1).proven()).isTrue();
        cluster.healAndVerify();
        assertThat(stream.record().factor()).isEqualTo(3);
        assertThat(c.savedCopies().count()).isZero();
    }

    /** Neither can exclude the dead node, and neither can go on without it when it is back. */
    @Test
    void aStreamAtFactorTwoOrOneThatWasBeingCopiedFromTheDeadNodeKeepsNoNodeUnproven() {
        stream.moveAndAwaitSettled("b", "c");
        SimStream sole = cluster.createStreamOn("c");
        sole.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        new Move(cluster, sole, "b").runTo(Move.Step.SYNC);
        cutThePower();
        cluster.runFor(ofSeconds(10));

        var _ = cluster.vouching().vouch();
        cluster.runFor(ofSeconds(5));

        assertThat(cluster.registry().status().nodes().get(b.id() - 1).proven()).isTrue();
        assertThat(cluster.registry().status().waiting()).isEqualTo(2);
        cluster.healAndVerify();
    }

    @Test
    void itOutlastsACleanRestartBeforeTheStreamIsUsed() {
        replicateAndRest();
        cutThePower();
        cluster.runFor(ofSeconds(10));
        var _ = cluster.vouching().vouch();
        cluster.runFor(ofSeconds(2));

        b.stop();
        cluster.runUntil(() -> !b.isRunning());
        b.start();
        cluster.runUntil(b::isServing);

        cluster.statuses().requireServingWithout(c, ofSeconds(3));
    }

    /** The last event is on c, d and e. Of the three that stay, a and b are proven, and would be a majority without it. */
    @Test
    void atFactorFiveTheFirstLeaderNeedsEveryMemberThatStays() {
        SimNode d = cluster.node("d");
        SimNode e = cluster.addNode("e", Hardware.ordinary("zone", 1));
        cluster.startAll();
        stream.moveAndAwaitSettled("a", "b", "c", "d", "e");
        cluster.runFor(ofSeconds(3));
        cluster.isolate("a");
        cluster.isolate("b");
        stream.appendAndAwaitAck("on three");
        List.of(c, d, e).forEach(SimNode::crash);
        cluster.network().heal();
        c.start();
        cluster.runFor(ofSeconds(10));
        int epoch = stream.record().epoch();
        cluster.registry().onChange((_, record) -> {
            if (record.epoch() == epoch + 1) {
                c.crash();
            }
        });

        var _ = cluster.vouching().vouch();
        cluster.runFor(ofSeconds(2));

        assertThat(cluster.registry().status().nodes().get(a.id() - 1).proven()).isFalse();
        assertThat(stream.tryReadAll()).isEmpty();
        assertThat(stream.quorum()).containsExactlyInAnyOrder("a", "b", "c");
        cluster.healAndVerify();
        assertThat(stream.readAll()).contains("on three");
    }

    /** The event is on b and c. Once b has forgotten it, a vouch for b would let it go on with a. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1_500, 4_000})
    void itCoversNoLaterStartHoweverLateItArrives(int delayMillis) {
        replicate();
        Supplier<RegistryReply> delivery = cluster.vouching().begin();
        CompletableFuture<RegistryReply> reply = new CompletableFuture<>();
        cluster.world().after(ofMillis(delayMillis), () -> reply.complete(delivery.get()));
        cluster.isolate("a");
        cluster.cut(b.endpoint(), cluster.registry().endpoint());
        Backup old = b.backUp();
        b.loseLinkTo(a);
        c.loseLinkTo(a);
        assertThat(cluster.await(b.door().append(stream, stream.prepare(1, "on b and c"), true)))
                .isInstanceOf(Response.Appended.class);
        c.crash();
        b.restore(old);
        cluster.network().heal();
        b.start();

        assertThat(cluster.await(reply)).isInstanceOf(RegistryReply.Done.class);

        requireWaiting();
        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("first", "on b and c");
    }

    @Test
    void itCoversAProcessThatIsStillWaitingForItsBoot() {
        replicate();
        cutThePower();
        cluster.runFor(ofMillis(500));
        assertThat(cluster.nodes()).noneMatch(SimNode::isServing);

        cluster.vouching().vouch();

        cluster.statuses().requireServingWithout(c, ofSeconds(5));
    }

    private void replicate() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
    }

    /** Nothing then looks at the stream until a client or repair does. */
    private void replicateAndRest() {
        replicate();
        cluster.runFor(ofSeconds(30));
    }

    private void cutThePower() {
        cluster.nodes().forEach(SimNode::crash);
        List.of(a, b, cluster.node("d")).forEach(SimNode::start);
    }

    private void requireWaiting() {
        cluster.runFor(ofSeconds(20));
        assertThat(cluster.await(stream.append("too soon"))).isNotEqualTo(SimClient.Outcome.STORED);
        assertThat(VouchAdvice.of(cluster.registry().status())).contains("streamlift cluster vouch");
    }

    private void vouchAndRequireServing() {
        assertThat(cluster.vouching().vouch()).isInstanceOf(RegistryReply.Done.class);
        cluster.statuses().requireServingWithout(c, ofSeconds(2));
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.registry().status().waiting()).isZero();
    }
}
