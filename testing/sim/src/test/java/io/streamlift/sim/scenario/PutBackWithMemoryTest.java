package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P5 for a virtual machine that is put back together with its memory, which then vouches for an old disk. */
class PutBackWithMemoryTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = begin(cluster);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSoleOwnerThatStartsOnItIsFoundOutByItsWitnesses(boolean theyHaveRestarted) {
        cluster.registry().stop();
        Runnable putBack = a.snapshotWithMemory();
        stream.appendAndAwaitAck("second");
        stream.appendAndAwaitAck("third");
        putBack.run();
        cluster.registry().start();
        for (SimNode witness : theyHaveRestarted ? List.of(b, c) : List.<SimNode>of()) {
            witness.killProcess();
            witness.start();
            cluster.runUntil(witness::isServing);
        }

        a.start();

        requireLost(cluster, stream);
    }

    @Test
    void oneWhoseWitnessesAreDownServesNothingUntilTheyHaveFoundItOut() {
        cluster.registry().stop();
        Runnable putBack = a.snapshotWithMemory();
        stream.appendAndAwaitAck("second");
        stream.appendAndAwaitAck("third");
        putBack.run();
        b.crash();
        c.crash();
        cluster.registry().start();
        a.start();
        cluster.runFor(ofSeconds(30));
        assertThat(stream.tryReadAll()).isEmpty();

        cluster.heal();

        requireLost(cluster, stream);
    }

    @Test
    void aWitnessThatHasRestartedStillTellsTheOwnerHowFarItHadCome() {
        stream.appendAndAwaitAck("second");
        cluster.runFor(ofSeconds(1));
        a.pause();
        cluster.isolate("a");
        a.putBackRunning(false, b, c);
        cluster.runFor(ofSeconds(1));
        for (SimNode witness : List.of(b, c)) {
            witness.crash();
            witness.start();
            cluster.runUntil(witness::isServing);
        }
        cluster.network().heal();
        a.resume();

        assertThat(cluster.await(stream.append("a fork"))).isNotEqualTo(SimClient.Outcome.STORED);
        requireLost(cluster, stream);
    }

    @Test
    void theRegistryFindsOutOneThatMakesUpItsLostHeartbeatsWhileAnAnswerIsUnderWay() {
        cluster.runFor(ofSeconds(3));
        int id = a.id();
        a.putBackRunningBy(3);
        cluster.registry().answerNextHeartbeatAfter(a, ofMillis(2_200));

        cluster.runFor(ofSeconds(30));

        assertThat(a.isServing() && a.id() == id).as("it goes on under its id").isFalse();
    }

    @Test
    void aSoundNodeWhoseAnswerIsThatSlowGoesOn() {
        cluster.runFor(ofSeconds(3));
        int id = a.id();
        cluster.registry().answerNextHeartbeatAfter(a, ofMillis(2_200));

        cluster.runFor(ofSeconds(30));

        assertThat(a.id()).isEqualTo(id);
        stream.appendAndAwaitAck("second");
    }

    @Test
    void aReplicaThatStartsOnItIsFoundOutByAPeerThatHeardMoreOfIt() {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(3));
        int id = b.id();
        cluster.registry().stop();
        Runnable putBack = b.snapshotWithMemory();
        stream.appendAndAwaitAck("second");
        cluster.runFor(ofSeconds(1));
        putBack.run();
        cluster.registry().start();

        b.start();
        cluster.runFor(ofSeconds(30));

        assertThat(b.id()).as("its id, once the old disk is set aside").isNotEqualTo(id);
        assertThat(stream.readAll()).containsExactly("first", "second");
    }

    @Test
    void aSoleOwnerThatWakesInItAnswersNothingOnceItHasAskedAWitness() {
        cluster.registry().stop();

        a.putBackRunning(false, b, c);

        assertThat(cluster.await(stream.append("a fork"))).isNotEqualTo(SimClient.Outcome.STORED);
        cluster.registry().start();
        requireLost(cluster, stream);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOnlyNodeOfAClusterIsFoundOutByTheRegistry(boolean asked) {
        var one = SimulatedCluster.of(1, "a");
        SimStream alone = begin(one);

        one.node("a").putBackRunning(true);

        if (asked) {
            assertThat(one.await(alone.append("a fork"))).isNotEqualTo(SimClient.Outcome.STORED);
        }
        requireLost(one, alone);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneThatStaysOutOfTouchForLongerThanTheTimeItLost(boolean byTheRegistry) {
        cluster.isolate("a");
        a.putBackRunning(byTheRegistry, byTheRegistry ? new SimNode[0] : new SimNode[] {b, c});
        cluster.runFor(ofSeconds(90));

        cluster.network().heal();

        requireLost(cluster, stream);
    }

    /** It wrote nothing in the lost minute, which is as if its journal had since grown by as much. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andOneWhoseJournalHasComeAsFarAgain(boolean byTheRegistry) {
        cluster.isolate("a");
        cluster.cut(a.endpoint(), cluster.registry().endpoint());
        cluster.runFor(ofSeconds(1));
        a.putBackRunning(0, false, byTheRegistry, byTheRegistry ? new SimNode[0] : new SimNode[] {b, c});
        cluster.runFor(ofSeconds(90));

        cluster.network().heal();
        var _ = stream.tryReadAll();

        requireLost(cluster, stream);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void peersThatAreNoWitnessesStillKnowAfterARestart(boolean powerCut) {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(3));
        int id = a.id();
        a.pause();
        cluster.isolate("a");
        a.putBackRunning(1 << 20, false, false, b, c);
        cluster.runFor(powerCut ? ofSeconds(6) : ofMillis(1));
        for (SimNode peer : List.of(b, c)) {
            if (powerCut) {
                peer.crash();
            } else {
                peer.stop();
            }
            cluster.runUntil(() -> !peer.isRunning());
            peer.start();
            cluster.runUntil(peer::isServing);
        }

        cluster.network().heal();
        a.resume();
        cluster.runFor(ofSeconds(30));

        assertThat(a.isServing() && a.id() == id).as("it goes on under its id").isFalse();
    }

    @Test
    void aStartThatWasKilledIsNotTakenUpAgainOnceItsBootHasRun() {
        a.killProcess();
        cluster.runFor(ofSeconds(3));
        cluster.registry().endpoint().to(a.endpoint()).cut(Wire.Cut.DROPS);
        a.start();
        cluster.runFor(ofSeconds(2));
        a.killProcess();
        cluster.network().heal();
        Runnable putBack = a.snapshotWithMemory();
        a.start();
        cluster.runUntil(a::isServing);
        stream.appendAndAwaitAck("second");
        cluster.runFor(ofSeconds(2));
        int id = a.id();
        putBack.run();

        a.start();
        cluster.runUntil(a::isServing);

        assertThat(a.id()).as("the id under which it first serves").isNotEqualTo(id);
    }

    private static SimStream begin(SimulatedCluster cluster) {
        SimStream created = cluster.createStreamOn("a");
        created.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
        return created;
    }

    private static void requireLost(SimulatedCluster cluster, SimStream stream) {
        cluster.runFor(ofSeconds(30));
        assertThat(stream.isLost()).as("the stream is lost").isTrue();
        assertThat(stream.tryReadAll()).isEmpty();
    }
}
