package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing waits for a minority, also if that minority is neither up nor down. */
class LossyNodeTest {
    private static final double LOSS = 0.3;
    private static final long RETRANSMISSION_MILLIS = 200;
    private static final long PACKET_MILLIS = 20;

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SplittableRandom random = new SplittableRandom(1);
    private boolean losing = true;

    @Test
    void aStreamDoesNotWaitForALeaderThatLosesPackets() {
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(3));
        var traffic = new Traffic(cluster, stream, ofMillis(20));

        cluster.network()
                .endpoints()
                .forEach(other -> losePackets(other.to(cluster.node("a").endpoint())));
        cluster.runFor(ofMinutes(4));
        losing = false;

        traffic.finishWithNothingLost();
        assertThat(traffic.slowest()).isLessThan(ofSeconds(2));
    }

    /** Each of them is often late enough to have caused a stall, as on full cores. */
    @Test
    void notEvenIfItsPeersStandStillEveryFewSeconds() {
        SimStream stream = writtenStream();
        List<SimNode> peers = List.of(cluster.node("b"), cluster.node("c"));
        cluster.world().every(ofSeconds(7), () -> {
            peers.forEach(SimNode::pause);
            cluster.world().after(ofMillis(170), () -> peers.forEach(SimNode::resume));
        });
        cluster.runFor(ofSeconds(8));

        for (SimNode peer : peers) {
            losePackets(peer.endpoint().to(cluster.node("a").endpoint()), LOSS / 2);
        }
        cluster.runFor(ofSeconds(30));

        for (int i = 0; i < 60; i++) {
            assertThat(stream.inspectOn("a").leading()).isFalse();
            cluster.runFor(ofMillis(500));
        }
    }

    @Test
    void aLeaderWhoseFollowersPauseInTurnKeepsItsStreams() {
        SimStream _ = writtenStream();

        for (int turn = 0; turn < 20; turn++) {
            var follower = cluster.node(turn % 2 == 0 ? "b" : "c");
            follower.pause();
            cluster.runFor(ofMillis(500));
            follower.resume();
            cluster.runFor(ofMillis(700));
        }

        assertThat(cluster.node("a").stats().get("handovers_when_slow_total")).isZero();
    }

    @Test
    void itIsHandedTheStreamBackOnceItsLinksAreSound() {
        SimStream stream = writtenStream();
        cluster.network()
                .endpoints()
                .forEach(other -> losePackets(other.to(cluster.node("a").endpoint())));
        cluster.runFor(ofSeconds(30));
        assertThat(stream.inspectOn("a").leading()).isFalse();

        losing = false;
        cluster.runFor(ofSeconds(20));

        assertThat(stream.inspectOn("a").leading()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeThatPassesOnlySmallPacketsLeadsNothingUntilItIsMended(boolean inbound) {
        SimStream stream = writtenStream();
        var narrow = cluster.node("a").endpoint();
        for (String name : List.of("b", "c")) {
            var peer = cluster.node(name).endpoint();
            (inbound ? peer.to(narrow) : narrow.to(peer)).passOnlyUpTo(1_450);
        }
        cluster.runFor(ofSeconds(3));
        var traffic = new Traffic(cluster, stream, ofMillis(100));

        for (int i = 0; i < 70; i++) {
            assertThat(stream.inspectOn("a").leading()).isFalse();
            cluster.runFor(ofMillis(500));
        }

        assertThat(traffic.slowest()).isLessThan(ofSeconds(2));
        cluster.network().heal();
        cluster.runFor(ofSeconds(20));
        assertThat(stream.inspectOn("a").leading()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 500})
    void aNodeWhoseLinksAreAllLongLeadsNothingUntilTheyAreMended(int lagMillis) {
        SimStream stream = writtenStream();
        lag("a", "b", lagMillis);
        lag("a", "c", lagMillis);
        cluster.runFor(ofSeconds(8));
        var traffic = new Traffic(cluster, stream, ofMillis(100));

        for (int i = 0; i < 40; i++) {
            assertThat(stream.inspectOn("a").leading()).isFalse();
            cluster.runFor(ofMillis(500));
        }

        assertThat(traffic.slowest()).isLessThan(ofMillis(200));
        lag("a", "b", 0);
        lag("a", "c", 0);
        cluster.runFor(ofSeconds(20));
        assertThat(stream.inspectOn("a").leading()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ab", "ab ac bc"})
    void neitherOneLongLinkNorAllOfThemDeposeAnybody(String links) {
        writtenStream();
        long elections = cluster.counters().getOrDefault("elections_won_total", 0L);

        for (String link : links.split(" ", -1)) {
            lag(link.substring(0, 1), link.substring(1), 210);
        }
        cluster.runFor(ofSeconds(30));

        assertThat(cluster.counters()).containsEntry("elections_won_total", elections);
    }

    @Test
    void oneLossyLinkDeposesNobody() {
        writtenStream();
        long elections = cluster.counters().getOrDefault("elections_won_total", 0L);

        losePackets(cluster.node("a").endpoint().to(cluster.node("b").endpoint()));
        losePackets(cluster.node("b").endpoint().to(cluster.node("a").endpoint()));
        cluster.runFor(ofMinutes(1));

        assertThat(cluster.counters()).containsEntry("elections_won_total", elections);
    }

    @Test
    void norDoesANetworkThatStallsForEveryone() {
        writtenStream();
        long elections = cluster.counters().getOrDefault("elections_won_total", 0L);

        for (int second = 0; second < 60; second++) {
            for (var from : cluster.nodes()) {
                cluster.nodes().forEach(to -> from.endpoint().to(to.endpoint()).cut(Wire.Cut.HOLDS));
            }
            cluster.runFor(ofMillis(400));
            cluster.network().heal();
            cluster.runFor(ofMillis(600));
        }

        assertThat(cluster.counters()).containsEntry("elections_won_total", elections);
    }

    private SimStream writtenStream() {
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(3));
        var _ = new Traffic(cluster, stream, ofMillis(20));
        return stream;
    }

    private void lag(String one, String other, int millis) {
        var from = cluster.node(one).endpoint();
        var to = cluster.node(other).endpoint();
        from.to(to).lagBy(ofMillis(millis));
        to.to(from).lagBy(ofMillis(millis));
    }

    private void losePackets(Wire wire) {
        losePackets(wire, LOSS);
    }

    /** TCP turns a loss into a stall, which doubles each time that the packet is lost again. */
    private void losePackets(Wire wire, double share) {
        wire.mend();
        long stallMillis = 0;
        while (losing && random.nextDouble() < share) {
            stallMillis = 2 * stallMillis + RETRANSMISSION_MILLIS;
            wire.cut(Wire.Cut.HOLDS);
        }
        if (losing) {
            cluster.world().after(ofMillis(stallMillis + PACKET_MILLIS), () -> losePackets(wire, share));
        }
    }
}
