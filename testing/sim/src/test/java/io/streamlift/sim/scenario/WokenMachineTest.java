package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine that was suspended with both its clocks must not stamp events early, whoever is the first to answer it (P8). */
class WokenMachineTest {
    @Test
    void aMachineThatWakesAndHearsOnlyAPeerWithNoAgreementStampsNothingEarly() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = keptFor(cluster, ofMinutes(2));
        stream.moveAndAwaitSettled("a", "b");
        SimNode a = cluster.node("a");
        SimNode b = cluster.node("b");
        b.killProcess();
        b.skewClock(ofSeconds(2));
        b.start();
        cluster.runUntil(b::isServing);
        cluster.runFor(ofSeconds(3));
        cluster.registry().stop();
        a.pause();
        a.runTimerAt(0);
        cluster.cut(a.endpoint(), cluster.node("c").endpoint());
        cluster.runFor(ofSeconds(50));
        a.runTimerAt(1);
        a.skewClock(ofSeconds(-50));
        a.resume();
        cluster.runFor(ofSeconds(2));
        cluster.await(a.door().append(stream, stream.prepare(Request.ANY_POSITION, "young"), true));

        cluster.heal();
        cluster.runFor(ofSeconds(100));

        assertThat(stream.readAll()).contains("young");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneOfTwoWhoseOnlyPeerHasHadNoAgreement(boolean registryIsDown) {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofMinutes(2));
        restartWithItsClockAhead(cluster, ofSeconds(40));
        if (registryIsDown) {
            cluster.registry().stop();
        }

        wakeAndAppend(cluster, stream, List.of(cluster.node("a")), List.of());

        cluster.heal();
        cluster.runFor(ofSeconds(100));
        assertThat(stream.readAll()).contains("young");
    }

    @Test
    void suchAPeersWrongClockDelaysNeitherAppendsNorExpiryWhileTheRegistryContradictsIt() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofMinutes(1));
        restartWithItsClockAhead(cluster, ofDays(365));

        long asked = cluster.world().nowNanos();
        stream.appendAndAwaitAck("old");
        assertThat(Duration.ofNanos(cluster.world().nowNanos() - asked)).isLessThan(ofMillis(100));

        cluster.runFor(ofSeconds(70));
        assertThat(stream.readAll()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"a b c d e, 2, 0", "a b c d e f g, 3, 0", "a b c d e, 2, 2"})
    void guestsOfOneHostDoNotVouchForEachOtherWhileOthersAreWithinReach(String nodes, int guests, int dead) {
        var cluster = SimulatedCluster.of(1, nodes.split(" "));
        SimStream stream = keptFor(cluster, ofMinutes(2));
        stream.moveAndAwaitSettled("a", "b");
        cluster.runFor(ofSeconds(5));
        cluster.registry().stop();
        List<SimNode> others = cluster.nodes().subList(guests, cluster.nodes().size());
        others.subList(0, dead).forEach(SimNode::killProcess);

        wakeAndAppend(cluster, stream, cluster.nodes().subList(0, guests), others.subList(dead, others.size()));

        cluster.heal();
        cluster.runFor(ofSeconds(100));
        assertThat(stream.readAll()).contains("young");
    }

    @Test
    void aStreamServesOnTheSmallSideOfAPartition() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e");
        SimStream stream = keptFor(cluster, ofMinutes(2));
        stream.moveAndAwaitSettled("a", "b");
        for (SimNode near : cluster.nodes().subList(0, 2)) {
            cluster.cut(near.endpoint(), cluster.registry().endpoint());
            cluster.nodes().stream().skip(2).forEach(far -> cluster.cut(near.endpoint(), far.endpoint()));
        }

        for (Duration most : List.of(ofSeconds(1), ofMillis(100))) {
            long asked = cluster.world().nowNanos();
            stream.appendAndAwaitAck("within " + most);
            assertThat(Duration.ofNanos(cluster.world().nowNanos() - asked)).isLessThan(most);
        }
    }

    @ParameterizedTest
    @CsvSource({"a b c d, 400", "a b c d, 2500", "a b c d e, 2500"})
    void norDoesItWaitForNodesThatAreFarAway(String nodes, long roundTripMillis) {
        var cluster = SimulatedCluster.of(1, nodes.split(" "));
        SimStream stream = keptFor(cluster, ofMinutes(2));
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.registry().stop();
        for (SimNode near : cluster.nodes().subList(0, 2)) {
            cluster.nodes().stream()
                    .skip(2)
                    .forEach(far -> far.endpoint().to(near.endpoint()).lagBy(ofMillis(roundTripMillis)));
        }
        OneWrongClockTest.post(cluster, stream, 8);

        for (int append = 0; append < 10; append++) {
            long asked = cluster.world().nowNanos();
            stream.appendAndAwaitAck("prompt");
            assertThat(Duration.ofNanos(cluster.world().nowNanos() - asked)).isLessThan(ofMillis(100));
        }
    }

    @Test
    void aLateAnswerDoesNotMakeItForgetThatTheRegistryContradictedThatClock() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofMinutes(1));
        restartWithItsClockAhead(cluster, ofDays(365));
        stream.appendAndAwaitAck("first");
        cluster.registry().stop();
        Wire answers = cluster.node("b").endpoint().to(cluster.node("a").endpoint());
        answers.cut(Wire.Cut.HOLDS);
        cluster.runFor(ofSeconds(2));
        answers.mend();
        cluster.runFor(ofSeconds(2));

        stream.appendAndAwaitAck("old");

        cluster.runFor(ofSeconds(70));
        assertThat(stream.readAll()).isEmpty();
    }

    private static void restartWithItsClockAhead(SimulatedCluster cluster, Duration ahead) {
        SimNode b = cluster.node("b");
        b.killProcess();
        b.skewClock(ahead);
        b.start();
        cluster.runUntil(b::isServing);
        cluster.runFor(ofSeconds(8));
    }

    /** The append waits in the first guest's socket. The far nodes answer a little later than the guests. */
    private static void wakeAndAppend(
            SimulatedCluster cluster, SimStream stream, List<SimNode> guests, List<SimNode> far) {
        for (SimNode guest : guests) {
            guest.pause();
            guest.runTimerAt(0);
        }
        cluster.runFor(ofSeconds(50));
        far.forEach(SimNode::pause);
        for (SimNode guest : guests) {
            guest.runTimerAt(1);
            guest.skewClock(ofSeconds(-50));
        }
        var answer = guests.getFirst().door().append(stream, stream.prepare(Request.ANY_POSITION, "young"), true);
        cluster.runFor(ofMillis(10));
        guests.forEach(SimNode::resume);
        cluster.runFor(ofMillis(200));
        far.forEach(SimNode::resume);
        assertThat(cluster.await(answer)).isInstanceOf(Response.Appended.class);
    }

    private static SimStream keptFor(SimulatedCluster cluster, Duration age) {
        SimStream stream = cluster.createStreamOn("a");
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(age.toMillis(), Retention.UNLIMITED), false));
        return stream;
    }
}
