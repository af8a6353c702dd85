package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P5 at factor 1: the owner, a, acknowledges only what others know of, so its old disk never passes for a whole one. */
class WitnessesTest {
    private SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private SimNode a = cluster.node("a");
    private SimStream stream = begin();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void aDiskThatLacksOnlyTheLastTwoAppendsIsOld(int nodes) {
        use(nodes);
        Backup backup = a.backUp();
        appendTwo("last");

        a.restore(backup);

        requireLostOnceStarted();
    }

    @Test
    void soIsOneFromWhileTheNodeWasCutOffFromTheRegistry() {
        a.endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.DROPS);
        cluster.runFor(ofSeconds(3));
        Backup backup = a.backUp();
        for (int second = 1; second <= 15; second++) {
            stream.appendAndAwaitAck("old " + second);
            cluster.runFor(ofSeconds(1));
        }

        a.restore(backup);
        cluster.network().heal();

        requireLostOnceStarted();
    }

    /** Each node waits for the others' testimony, so they must give it before they have booted themselves. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatWasWitnessedOutlastsAPowerCutOfEveryMachine(boolean diskIsOld) {
        SimStream ofB = cluster.createStreamOn("b");
        SimStream ofC = cluster.createStreamOn("c");
        cluster.registry().stop();
        Backup backup = a.backUp();
        appendTwo("last");

        cluster.nodes().forEach(SimNode::crash);
        if (diskIsOld) {
            a.restore(backup);
        }
        cluster.registry().start();
        if (diskIsOld) {
            // It asks first, so it is found out before it can testify. Testimony that came sooner would count.
            a.start();
            cluster.runFor(ofMillis(500));
        }
        cluster.nodes().stream().filter(node -> !node.isRunning()).forEach(SimNode::start);
        cluster.runFor(ofSeconds(20));

        assertThat(stream.isLost()).isEqualTo(diskIsOld);
        if (diskIsOld) {
            // The old disk was a witness of the others too, and what it had witnessed since is gone.
            assertThat(cluster.await(ofB.append("too soon"))).isEqualTo(SimClient.Outcome.REFUSED);
            cluster.vouching().vouch();
        }
        ofB.appendAndAwaitAck("after");
        ofC.appendAndAwaitAck("after");
        cluster.healAndVerify();
    }

    /** Here the others ask first, or all at once. The old disk may then testify for them before it is found out. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 20, 100, 500, 5_000})
    void anOldDiskIsFoundOutHoweverLateItStartsAfterAPowerCutOfEveryMachine(int lateMillis) {
        List<SimStream> others = List.of(cluster.createStreamOn("b"), cluster.createStreamOn("c"));
        cluster.registry().stop();
        Backup backup = a.backUp();
        appendTwo("last");
        others.forEach(other -> other.appendAndAwaitAck("before"));

        cluster.nodes().forEach(SimNode::crash);
        a.restore(backup);
        cluster.registry().start();
        cluster.node("b").start();
        cluster.node("c").start();
        cluster.runFor(ofMillis(lateMillis));
        a.start();
        cluster.runFor(ofSeconds(20));

        assertThat(stream.isLost()).isTrue();
        assertThat(others).noneMatch(SimStream::isLost);
        cluster.vouching().vouch();
        others.forEach(other -> other.appendAndAwaitAck("after"));
        assertThat(others).allSatisfy(other -> assertThat(other.readAll()).containsExactly("before", "after"));
        assertThat(stream.isLost()).isTrue();
        cluster.healAndVerify();
    }

    @Test
    void aMachineThatDidNotRebootDoesNotVouchForAnOldDisk() {
        cluster.registry().stop();
        Backup backup = a.backUp();
        appendTwo("last");

        a.restoreWithoutReboot(backup);
        cluster.registry().start();

        requireLostOnceStarted();
    }

    @Test
    void theOnlyPeerThatWitnessedIsWaitedFor() {
        cluster.registry().stop();
        cluster.node("b").crash();
        Backup backup = a.backUp();
        appendTwo("known to c");
        cluster.node("c").crash();
        a.restore(backup);
        cluster.registry().start();
        cluster.node("b").start();
        a.start();
        cluster.runFor(ofMinutes(1));
        requireHeld();
        cluster.node("c").start();

        requireLostOnceStarted();
    }

    @Test
    void aWitnessThatIsGoneForGoodIsWaitedForUntilTheOperatorVouches() {
        cluster.node("c").crash();
        a.crash();
        a.start();
        cluster.runFor(ofSeconds(20));
        requireHeld();
        cluster.node("c").retire();
        cluster.runFor(ofSeconds(5));
        requireHeld();

        cluster.vouching().vouch();

        assertThat(stream.readAll()).containsExactly("base");
    }

    @Test
    void theOnlyPeerThatWitnessedIsNotReplacedWhileItsVolumeIsUnmounted() {
        SimNode c = cluster.node("c");
        putBackADiskThatOnlyCKnowsToBeOld();
        Runnable mount = c.unmount();
        c.start();
        a.start();
        cluster.runFor(ofMinutes(1));
        requireHeld();
        mount.run();
        c.start();

        requireLostOnceStarted();
    }

    @Test
    void norIsItRetiredWithoutForce() {
        putBackADiskThatOnlyCKnowsToBeOld();
        cluster.node("c").crash();
        cluster.runFor(ofSeconds(10));

        assertThat(cluster.registry().administer(new AdminRequest.Retire("c", false)))
                .isInstanceOfSatisfying(
                        RegistryReply.Rejected.class,
                        refusal -> assertThat(refusal.reason()).contains("1 streams", "witness"));
    }

    @Test
    void norIsItSafeToWipeUntilItsWordIsNotNeeded() {
        SimNode c = cluster.node("c");
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        assertThat(cluster.statuses().checkRestart(c).isSafe(false)).isTrue();

        a.crash();
        assertThat(cluster.statuses().checkRestart(c).isSafe(false)).isFalse();
        cluster.runFor(ofSeconds(10));
        assertThat(cluster.statuses().checkRestart(c).isSafe(false)).isFalse();

        a.start();
        cluster.runUntil(a::isServing);
        assertThat(cluster.statuses().checkRestart(c).isSafe(false)).isTrue();
    }

    @Test
    void aWitnessThatDiedAWhileAgoIsNotWaitedFor() {
        cluster.node("c").crash();
        cluster.runFor(ofSeconds(7));
        a.crash();
        a.start();

        cluster.runUntil(a::isServing);
        stream.appendAndAwaitAck("after");
    }

    @Test
    void norIsOneOfThree() {
        use(4);
        cluster.node("c").crash();
        a.crash();
        a.start();

        cluster.runUntil(a::isServing);
        stream.appendAndAwaitAck("after");
    }

    @ParameterizedTest
    @EnumSource(names = {"SYNC", "JOINT"})
    void norIsADeadSyncNodeOnceWitnessesThatRanOnHaveVouchedForTheDisk(Move.Step step) {
        beginAMoveAndRebootBesideADeadSyncNode(step);
        a.start();
        cluster.runUntil(a::isServing);
        cluster.runFor(ofSeconds(3));

        assertThat(cluster.await(stream.append("after"))).isEqualTo(SimClient.Outcome.STORED);
        assertThat(cluster.registry().status().waiting()).isZero();
        cluster.healAndVerify();
    }

    /** The second boot has forgotten nothing of the first, which does not make the first any better. */
    @Test
    void itIsIfOneOfThemRebootedTooHoweverOftenTheOwnerRebootsAfterwards() {
        beginAMoveAndRebootBesideADeadSyncNode(Move.Step.JOINT);
        cluster.node("b").crash();
        cluster.node("b").start();

        for (int boot = 0; boot < 2; boot++) {
            a.start();
            cluster.runUntil(a::isServing);
            cluster.runFor(ofSeconds(10));
            assertThat(cluster.await(stream.append("too soon"))).isNotEqualTo(SimClient.Outcome.STORED);
            a.crash();
        }
        cluster.healAndVerify();
    }

    private void beginAMoveAndRebootBesideADeadSyncNode(Move.Step step) {
        use(4);
        stream.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        new Move(cluster, stream, "a", "b", "c").runTo(step);
        cluster.node("c").crash();
        a.crash();
    }

    /** The registry has already named the next panel, but the node has not heard of it. */
    @Test
    void aPanelThatIsBeingReplacedIsStillHeard() {
        use(2);
        cluster.registry().endpoint().to(a.endpoint()).cut(Wire.Cut.DROPS);
        SimNode b = cluster.node("b");
        b.endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.DROPS);
        cluster.runFor(ofSeconds(10));
        a.endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.DROPS);
        cluster.runFor(ofSeconds(1));
        Backup backup = a.backUp();
        appendTwo("known to b");

        a.restore(backup);
        cluster.network().heal();

        requireLostOnceStarted();
    }

    @Test
    void aNodeThatIsToBeTheOnlyOneIsWitnessedBeforeItKnowsThatItIs() {
        SimNode b = cluster.node("b");
        stream.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        new Move(cluster, stream, "b").runTo(Move.Step.JOINT);
        cluster.nodes()
                .forEach(node ->
                        cluster.registry().endpoint().to(node.endpoint()).cut(Wire.Cut.DROPS));
        cluster.runUntil(() -> stream.isSettledOn("b"));
        cluster.registry().stop();
        Backup backup = b.backUp();
        stream.appendAndAwaitAck("under the joint ballot");

        b.restore(backup);
        cluster.network().heal();
        cluster.registry().start();
        b.start();
        cluster.runFor(ofSeconds(20));

        assertThat(stream.isLost()).isTrue();
    }

    @Test
    void appendsAndReadsGoOnWithoutTheRegistryAndOnePeer() {
        cluster.registry().stop();
        cluster.node("b").pause();

        for (int i = 0; i < 100; i++) {
            var append = stream.append("next");
            cluster.runFor(ofMillis(50));
            assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED);
        }
        assertThat(stream.readAll()).hasSize(101);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void theyGoOnOnceItsPeersAreInReachAgainThoughTheRegistryIsNot(int nodes) {
        use(nodes);
        cluster.isolate("a");
        cluster.runFor(ofSeconds(3));

        cluster.registry().stop();
        cluster.network().heal();
        cluster.runFor(ofSeconds(10));

        assertThat(cluster.await(stream.append("next"))).isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void aPeerThatWasOutOfReachForAMomentStandsInForOneThatDies() {
        cluster.cut(a.endpoint(), cluster.node("c").endpoint());
        cluster.runFor(ofSeconds(3));

        cluster.registry().stop();
        cluster.network().heal();
        cluster.runFor(ofSeconds(3));
        cluster.node("b").crash();

        assertThat(cluster.await(stream.append("next"))).isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void theyGoOnWithTheRegistryAlone() {
        cluster.node("b").pause();
        cluster.node("c").disk().stall();

        for (int i = 0; i < 20; i++) {
            var append = stream.append("next");
            cluster.runFor(ofMillis(300));
            assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED);
        }
        assertThat(stream.readAll()).hasSize(21);
    }

    @Test
    void withNeitherNothingIsAcknowledgedOrReadUntilOneIsBack() {
        cluster.registry().stop();
        var written = stream.append("written");
        long before = a.stats().getOrDefault("appends_total", 0L);
        cluster.runUntil(() -> a.stats().getOrDefault("appends_total", 0L) > before);
        cluster.isolate("a");

        assertThat(cluster.await(written)).isEqualTo(SimClient.Outcome.UNKNOWN);
        assertThat(cluster.await(a.door().append(stream, stream.prepare(Request.ANY_POSITION, "turned away"), false)))
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.REFUSED));
        assertThat(stream.tryReadAll()).isEmpty();

        cluster.network().heal();
        cluster.runFor(ofSeconds(2));
        assertThat(stream.readAll()).containsExactly("base", "written");
    }

    @Test
    void aClusterOfOneNodeServesAgainOnceTheRegistryIsBack() {
        use(1);
        cluster.registry().stop();

        assertThat(cluster.await(stream.append("unwitnessed"))).isNotEqualTo(SimClient.Outcome.STORED);
        stream.tryReadAll().ifPresent(events -> assertThat(events).containsExactly("base"));

        cluster.registry().start();
        stream.appendAndAwaitAck("witnessed");
        assertThat(stream.readAll()).isIn(List.of("base", "witnessed"), List.of("base", "unwitnessed", "witnessed"));
    }

    @Test
    void aProcessThatRestartsOnItsMachineWaitsForThemToo() {
        cluster.node("b").crash();
        cluster.node("c").crash();
        a.killProcess();
        a.start();
        cluster.runUntil(a::isServing);
        requireHeld();

        cluster.heal();

        cluster.runFor(ofSeconds(3));
        stream.appendAndAwaitAck("after");
    }

    @Test
    void aNodeWithNoStreamAtFactorOneNeedsNone() {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.registry().administer(new AdminRequest.SetGracePeriod(3_600_000));
        cluster.nodes().forEach(SimNode::crash);
        a.start();

        cluster.runUntil(a::isServing);
    }

    private void use(int nodes) {
        cluster = SimulatedCluster.of(
                1, List.of("a", "b", "c", "d", "e").subList(0, nodes).toArray(String[]::new));
        a = cluster.node("a");
        stream = begin();
    }

    private SimStream begin() {
        SimStream created = cluster.createStreamOn("a");
        created.appendAndAwaitAck("base");
        cluster.runFor(ofSeconds(2));
        return created;
    }

    /** A disk that lacked only the second would be made whole: see {@link HandBackTest}. */
    private void appendTwo(String data) {
        stream.appendAndAwaitAck(data);
        stream.appendAndAwaitAck(data + " too");
    }

    private void putBackADiskThatOnlyCKnowsToBeOld() {
        cluster.registry().stop();
        cluster.node("b").crash();
        Backup backup = a.backUp();
        appendTwo("known to c");
        a.restore(backup);
        cluster.registry().start();
        cluster.node("b").start();
    }

    private void requireHeld() {
        assertThat(a.isServing()).as("the node runs").isTrue();
        assertThat(stream.tryReadAll()).isEmpty();
        assertThat(cluster.await(stream.append("too soon"))).isEqualTo(SimClient.Outcome.REFUSED);
    }

    private void requireLostOnceStarted() {
        a.start();
        cluster.runFor(ofSeconds(20));

        assertThat(stream.isLost()).as("the stream is lost").isTrue();
        assertThat(stream.tryReadAll()).isEmpty();
        assertThat(cluster.await(stream.send(stream.prepare(1, "second winner"))))
                .isNotEqualTo(SimClient.Outcome.STORED);
    }
}
