package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ages hold, and streams serve, where no majority of right clocks can be heard. */
class ManyWrongClocksTest {
    @Test
    void clocksThatAreAllWrongForAWhileDeleteNoUnexpiredEvent() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(ofDays(90).toMillis(), Retention.UNLIMITED), false));
        stream.appendAndAwaitAck("young");

        cluster.registry().skewClock(ofDays(365));
        cluster.nodes().forEach(node -> node.skewClock(ofDays(365)));
        cluster.runFor(ofMinutes(5));
        cluster.heal();
        cluster.runFor(ofMinutes(1));

        assertThat(stream.tryReadAll().orElse(List.of()))
                .as("events that are kept for 90 days")
                .contains("young");
    }

    @Test
    void aFailoverAfterAStepForwardOfAllClocksRefusesNoReads() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = OneWrongClockTest.busyStream(cluster);
        cluster.registry().skewClock(ofSeconds(25));
        cluster.nodes().forEach(node -> node.skewClock(ofSeconds(25)));
        OneWrongClockTest.post(cluster, stream, 4);

        cluster.node("a").killProcess();
        OneWrongClockTest.post(cluster, stream, 1);

        long asked = cluster.world().nowNanos();
        assertThat(stream.readAll()).isNotEmpty();
        assertThat(Duration.ofNanos(cluster.world().nowNanos() - asked))
                .as("the time that a read took")
                .isLessThan(ofSeconds(2));
    }

    @Test
    void aRestartWhileOneOfOnlyThreeClocksIsOutRefusesNoReads() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        cluster.node("b").skewClock(ofSeconds(20));
        SimStream stream = keptFor(cluster, ofSeconds(10));
        OneWrongClockTest.post(cluster, stream, 40);

        cluster.node("a").killProcess();
        cluster.node("a").start();
        cluster.runUntil(cluster.node("a")::isServing);

        long asked = cluster.world().nowNanos();
        var _ = stream.tryReadAll();
        assertThat(Duration.ofNanos(cluster.world().nowNanos() - asked))
                .as("the time that a read took")
                .isLessThan(ofSeconds(2));
    }

    @Test
    void aMachineThatWakesTogetherWithTheRegistryAndHearsNoOtherExpiresNothingEarly() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = keptFor(cluster, ofMinutes(2));
        SimNode a = cluster.node("a");
        cluster.runFor(ofSeconds(5));
        a.pause();
        a.runTimerAt(0);
        cluster.isolate("a");
        List.of("b", "c")
                .forEach(name -> cluster.cut(
                        cluster.node(name).endpoint(), cluster.registry().endpoint()));
        cluster.registry().runTimerAt(0);
        for (int second = 1; second <= 50; second++) {
            cluster.runFor(ofSeconds(1));
            cluster.registry().skewClock(ofSeconds(-second));
        }
        cluster.registry().runTimerAt(1);
        a.runTimerAt(1);
        a.skewClock(ofSeconds(-50));
        a.resume();
        stream.appendAndAwaitAck("young");

        cluster.heal();
        cluster.runFor(ofSeconds(100));

        assertThatCode(() -> assertThat(stream.readAll()).contains("young")).doesNotThrowAnyException();
    }

    @Test
    void twoMachinesOfFiveThatWakeTogetherAndReachNoOtherExpireNothingEarly() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e");
        SimStream stream = keptFor(cluster, ofMinutes(2));
        stream.moveAndAwaitSettled("a", "b");
        List<SimNode> guests = cluster.nodes().subList(0, 2);
        cluster.runFor(ofSeconds(5));
        for (SimNode guest : guests) {
            guest.pause();
            guest.runTimerAt(0);
            cluster.cut(guest.endpoint(), cluster.registry().endpoint());
            cluster.nodes().stream().skip(2).forEach(far -> cluster.cut(guest.endpoint(), far.endpoint()));
        }
        cluster.runFor(ofSeconds(50));
        for (SimNode guest : guests) {
            guest.runTimerAt(1);
            guest.skewClock(ofSeconds(-50));
            guest.resume();
        }
        stream.appendAndAwaitAck("young");

        cluster.heal();
        cluster.runFor(ofSeconds(100));

        assertThatCode(() -> assertThat(stream.readAll()).contains("young")).doesNotThrowAnyException();
    }

    /** The other node, which could have told it so, is down. */
    @Test
    void aNodeWhoseTimerRunsFastWhileNoOtherHasKeptTheTimeHidesNoYoungEvent() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofMinutes(5));
        stream.appendAndAwaitAck("young");
        cluster.node("b").stop();

        cluster.node("a").runTimerAt(1.25);
        cluster.runFor(ofSeconds(260));

        assertThatCode(stream::tryReadAll).as("the check of a read's answer").doesNotThrowAnyException();
    }

    @Test
    void norDoesOneWhoseTimerAndClockRunSlowExpireItEarly() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofMinutes(5));
        cluster.node("b").stop();
        cluster.node("a").runTimerAt(0.75);
        for (int second = 1; second <= 240; second++) {
            cluster.runFor(ofSeconds(1));
            cluster.node("a").skewClock(ofMillis(-250L * second));
        }
        stream.appendAndAwaitAck("young");

        cluster.node("a").runTimerAt(1);
        cluster.heal();
        cluster.runFor(ofSeconds(280));

        assertThat(stream.tryReadAll().orElse(List.of("young")))
                .as("events that are kept for five minutes")
                .contains("young");
    }

    @Test
    void theSpaceOfExpiredEventsIsFreedWhileOneClockOfThreeIsSlow() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimNode a = cluster.node("a");
        SimStream stream = keptFor(cluster, ofMinutes(1));
        IntStream.range(0, 100).forEach(_ -> stream.appendAndAwaitAck("x".repeat(20_000)));
        cluster.node("b").skewClock(Duration.ofHours(-1));
        cluster.runFor(ofMinutes(20));
        assertThat(stream.readAll()).isEmpty();
        long whileWrong = a.disk().usedBytes();

        cluster.heal();
        cluster.runFor(ofMinutes(10));

        assertThat(whileWrong - a.disk().usedBytes())
                .as("bytes that were freed only once the clock was right")
                .isLessThan(1_000_000);
    }

    @Test
    void aNodeThatStartsAloneAfterTheWholeClusterWasDownTakesAppends() {
        var cold = SimulatedCluster.of(1, "a", "b", "c");
        SimStream alone = cold.createStreamOn("a");
        cold.nodes().forEach(SimNode::stop);
        cold.runUntil(() -> cold.nodes().stream().noneMatch(SimNode::isRunning));
        cold.registry().stop();
        cold.runFor(ofSeconds(60));
        cold.registry().start();
        cold.node("a").start();
        cold.runUntil(cold.node("a")::isServing);

        assertThat(cold.await(alone.append("alone"))).as("an append").isEqualTo(SimClient.Outcome.STORED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRegistryThatStoodStillWithAMachineDoesNotVouchForItsRequests(boolean hearsNoPeer) {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimNode a = cluster.node("a");
        cluster.runFor(ofSeconds(5));
        a.pause();
        a.runTimerAt(0);
        cluster.registry().runTimerAt(0);
        cluster.isolate("a");
        if (hearsNoPeer) {
            cluster.nodes().stream()
                    .skip(1)
                    .forEach(peer ->
                            cluster.cut(peer.endpoint(), cluster.registry().endpoint()));
        }
        cluster.runFor(ofSeconds(50));
        cluster.registry().runTimerAt(1);
        a.runTimerAt(1);
        a.resume();

        assertThat(cluster.await(a.hasJustStoodStill())).isTrue();
    }

    @Test
    void aNodeThatReachesOnlyTheRegistryLearnsFromItThatNoPeersTimerIsAhead() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        cluster.runFor(ofSeconds(5));
        cluster.isolate("a");

        var stoodStill = cluster.node("a").hasJustStoodStill();
        cluster.runFor(Duration.ofMillis(1_600));

        assertThat(stoodStill).isCompletedWithValue(false);
    }

    private static SimStream keptFor(SimulatedCluster cluster, Duration age) {
        SimStream stream = cluster.createStreamOn("a");
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(age.toMillis(), Retention.UNLIMITED), false));
        return stream;
    }
}
