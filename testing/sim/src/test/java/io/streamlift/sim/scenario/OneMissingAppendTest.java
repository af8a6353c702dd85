package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The disk of the owner, a, lacks a single append, so no position exposes it and all depends on the event that a witness holds.
 * {@link WitnessesTest}, {@link MissingTestimonyTest} and {@link PutBackWithMemoryTest} have these faults with two.
 */
class OneMissingAppendTest {
    private SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private SimNode a = cluster.node("a");
    private SimStream stream = begin();

    enum Change {
        GROW,
        MOVE_AWAY,
        TRUNCATE,
        CONDITIONAL_TRUNCATE
    }

    @Test
    void theOnlyNodeOfAClusterIsFoundOutByTheRegistry() {
        use(1, "a");
        Backup old = a.backUp();
        stream.appendAndAwaitAck("last");

        a.restore(old);
        a.start();
        cluster.runFor(ofSeconds(20));

        assertThat(stream.isLost()).isTrue();
        assertThat(stream.tryReadAll()).isEmpty();
    }

    @Test
    void theHolderIsNotReplacedWhileItsVolumeIsUnmounted() {
        SimNode c = putBackADiskWhoseLastEventOnlyCHolds();
        Runnable mount = c.unmount();
        c.start();
        a.start();
        cluster.runFor(ofMinutes(1));
        requireHeld();

        mount.run();
        c.start();

        requireWhole();
    }

    @Test
    void norIsItRetiredWithoutForce() {
        putBackADiskWhoseLastEventOnlyCHolds();
        cluster.runFor(ofSeconds(10));

        assertThat(cluster.registry().administer(new AdminRequest.Retire("c", false)))
                .isInstanceOfSatisfying(
                        RegistryReply.Rejected.class,
                        refusal -> assertThat(refusal.reason()).contains("1 streams", "witness"));
    }

    @Test
    void aHolderThatHasLostItsFileDoesNotSpeakForTheDisk() {
        SimNode c = putBackADiskWhoseLastEventOnlyCHolds();
        a.start();
        cluster.runFor(ofSeconds(10));

        c.forgetWhatItWitnessed();
        for (int start = 0; start < 2; start++) {
            c.start();
            cluster.runFor(ofSeconds(30));
            requireHeld();
            c.crash();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatIsRetiredOrReplaced(boolean replaced) {
        SimNode c = putBackADiskWhoseLastEventOnlyCHolds();
        a.start();
        cluster.runFor(ofSeconds(10));

        if (replaced) {
            c.wipeDisk();
            c.start();
        } else {
            c.retire();
        }
        cluster.runFor(ofMinutes(2));

        requireHeld();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherARestartNorAJournalThatHasGrownLetsTheDiskPassWithoutIt(boolean cleanly) {
        SimStream replicated = cluster.createStreamOn("a");
        replicated.moveAndAwaitSettled("a", "b");
        cluster.runFor(ofSeconds(2));
        SimNode c = putBackADiskWhoseLastEventOnlyCHolds();
        a.start();
        cluster.runFor(ofSeconds(10));
        replicated.appendAndAwaitAck("x".repeat(50_000));
        if (cleanly) {
            a.stop();
            cluster.runUntil(() -> !a.isRunning());
        }
        a.crash();
        a.start();
        cluster.runUntil(a::isServing);
        requireHeld();

        c.start();

        requireWhole();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMachineThatIsPutBackWithItsMemoryWaitsForWitnessesThatAreDown(boolean poweredOff) {
        cluster.registry().stop();
        Runnable putBack = a.snapshotWithMemory();
        stream.appendAndAwaitAck("last");
        putBack.run();
        List.of(cluster.node("b"), cluster.node("c")).forEach(poweredOff ? SimNode::crash : SimNode::killProcess);
        cluster.registry().start();
        a.start();
        cluster.runFor(ofSeconds(30));
        assertThat(stream.tryReadAll()).isEmpty();

        cluster.heal();

        requireWhole();
    }

    @Test
    void orHasItHandedBackByWitnessesThatHaveRestarted() {
        cluster.registry().stop();
        Runnable putBack = a.snapshotWithMemory();
        stream.appendAndAwaitAck("last");
        putBack.run();
        cluster.registry().start();
        for (SimNode witness : List.of(cluster.node("b"), cluster.node("c"))) {
            witness.killProcess();
            witness.start();
            cluster.runUntil(witness::isServing);
        }

        a.start();

        requireWhole();
    }

    static Stream<Arguments> changesAndMoments() {
        return Stream.of(Change.values())
                .flatMap(change -> IntStream.range(0, 30).mapToObj(moment -> Arguments.of(change, moment)));
    }

    /** A new record could give the replica another ballot before the event is back, and the event would then no longer fit its log. */
    @ParameterizedTest
    @MethodSource("changesAndMoments")
    void aChangeOfTheRecordInItsLastMomentsDoesNotShutTheEventOut(Change change, int moment) {
        use(moment, "a", "b", "c", "d");
        if (change == Change.GROW || change == Change.MOVE_AWAY) {
            Move move =
                    change == Change.GROW ? new Move(cluster, stream, "a", "b", "d") : new Move(cluster, stream, "d");
            cluster.runFor(ofMillis(1));
            if (moment % 2 == 0) {
                move.runTo(Move.Step.PLAN);
            }
        }
        Backup old = a.backUp();
        stream.appendAndAwaitAck("last");
        if (change == Change.TRUNCATE || change == Change.CONDITIONAL_TRUNCATE) {
            var _ = stream.retain(
                    change == Change.TRUNCATE ? Request.ANY_POSITION : 2, new RetentionChange(1, null, false));
        }
        cluster.runFor(ofMillis(moment / 2));
        a.restore(old);
        cluster.nodes().stream()
                .filter(SimNode::holdsOthersEvents)
                .forEach(holder -> cluster.cut(a.endpoint(), holder.endpoint()));
        a.start();
        for (int attempt = 0; attempt < 3; attempt++) {
            cluster.runFor(ofSeconds(3));
            stream.tryReadAll().ifPresent(events -> assertThat(events).endsWith("last"));
        }

        cluster.network().heal();
        cluster.runFor(ofSeconds(30));

        if (!stream.isLost()) {
            assertThat(stream.readAll()).endsWith("last");
        }
    }

    private void use(long seed, String... nodes) {
        cluster = SimulatedCluster.of(seed, nodes);
        a = cluster.node("a");
        stream = begin();
    }

    private SimStream begin() {
        SimStream created = cluster.createStreamOn("a");
        created.appendAndAwaitAck("base");
        cluster.runFor(ofSeconds(3));
        return created;
    }

    /** Leaves a and c down, and returns c. */
    private SimNode putBackADiskWhoseLastEventOnlyCHolds() {
        SimNode c = cluster.node("c");
        cluster.registry().stop();
        cluster.node("b").crash();
        Backup old = a.backUp();
        stream.appendAndAwaitAck("last");
        assertThat(c.holdsOthersEvents()).isTrue();
        c.crash();
        a.restore(old);
        cluster.registry().start();
        cluster.node("b").start();
        return c;
    }

    private void requireHeld() {
        assertThat(a.isServing()).as("the node runs").isTrue();
        assertThat(stream.tryReadAll()).isEmpty();
        assertThat(cluster.await(stream.append("too soon"))).isEqualTo(SimClient.Outcome.REFUSED);
    }

    private void requireWhole() {
        cluster.runFor(ofSeconds(30));
        assertThat(stream.readAll()).containsExactly("base", "last");
        assertThat(cluster.await(stream.send(stream.prepare(1, "second winner"))))
                .isNotEqualTo(SimClient.Outcome.STORED);
    }
}
