package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How soon a silent leader is replaced, and when it is left alone, in simulated time. */
class TakeoverTest {
    private static final int SEEDS = 12;

    private static final class Scene {
        final SimulatedCluster cluster;
        final SimStream stream;
        final SimNode leader;
        final Traffic traffic;

        /** The seed also decides where among the pings the fault falls. */
        Scene(int seed, Duration period) {
            cluster = SimulatedCluster.of(seed, "a", "b", "c");
            stream = cluster.createStreamOn("a");
            stream.moveAndAwaitSettled("a", "b", "c");
            leader = cluster.node(stream.quorum().getFirst());
            traffic = new Traffic(cluster, stream, period);
            cluster.runFor(ofSeconds(5).plusMillis(13L * seed));
        }

        long count(String counter) {
            return cluster.counters().getOrDefault(counter, 0L);
        }

        void stall(Duration length) {
            leader.pause();
            cluster.runFor(length);
            leader.resume();
        }
    }

    @Test
    void aPausedLeaderCostsAnAppendUnderAQuarterOfASecond() {
        assertThat(slowestAppendsAfter(scene -> scene.leader.pause())).allMatch(millis -> millis < 250);
    }

    @Test
    void soDoesOneThatOnlyItsClientsStillReach() {
        assertThat(slowestAppendsAfter(scene -> {
                    for (SimNode peer : scene.cluster.nodes()) {
                        if (!peer.equals(scene.leader)) {
                            scene.cluster.cut(peer.endpoint(), scene.leader.endpoint());
                        }
                    }
                }))
                .allMatch(millis -> millis < 250);
    }

    @Test
    void aTailOfAnotherClientFollowsWithin700Milliseconds() {
        for (int seed = 1; seed <= SEEDS; seed++) {
            Scene scene = new Scene(seed, ofMillis(20));
            SimTail tail = scene.cluster.addClient().subscribe(scene.stream, 0);
            scene.cluster.runFor(ofSeconds(2));
            scene.leader.pause();
            scene.cluster.runFor(ofMillis(100));
            long reached = tail.nextPosition();
            scene.cluster.runFor(ofMillis(600));
            assertThat(tail.nextPosition()).as("seed %d", seed).isGreaterThan(reached);
        }
    }

    @Test
    void stallsOfATenthOfASecondMoveNothing() {
        for (Duration period : List.of(ofMillis(20), ofMillis(700))) {
            Scene scene = new Scene(1, period);
            long elections = scene.count("elections_won_total");
            for (int i = 0; i < 30; i++) {
                scene.stall(ofMillis(120));
                scene.cluster.runFor(ofMillis(9_013));
            }
            assertThat(scene.count("elections_won_total")).isEqualTo(elections);
        }
    }

    @Test
    void nodesThatAllStallAgainAndAgainSoonStopTakingEachOthersStreams() {
        for (int seed = 1; seed <= SEEDS; seed++) {
            Scene scene = new Scene(seed, ofMillis(20));
            scene.cluster.nodes().forEach(node -> node.stutter(ofMillis(220), 0.3));
            scene.cluster.runFor(ofSeconds(10));
            long elections = scene.count("elections_won_total");
            scene.cluster.runFor(ofSeconds(60));
            assertThat(scene.count("elections_won_total") - elections)
                    .as("seed %d", seed)
                    .isLessThanOrEqualTo(2);
            scene.traffic.finishWithNothingLost();
        }
    }

    @Test
    void aLeaderThatStallsEveryQuarterOfAMinuteIsSoonLeftAlone() {
        Scene scene = new Scene(1, ofMillis(20));
        long takeovers = scene.count("takeovers_total");

        for (int i = 0; i < 20; i++) {
            scene.stall(ofMillis(300));
            scene.cluster.runFor(ofMillis(15_013));
        }

        assertThat(scene.count("takeovers_total") - takeovers).isBetween(1L, 6L);
        scene.traffic.finishWithNothingLost();
    }

    @Test
    void aLongLinkIsNotTakenForASilentOne() {
        Scene scene = new Scene(1, ofMillis(300));
        for (int lag = 20; lag <= 160; lag += 20) {
            for (SimNode node : scene.cluster.nodes()) {
                scene.cluster.client().endpoint().to(node.endpoint()).lagBy(ofMillis(2L * lag));
                for (SimNode peer : scene.cluster.nodes()) {
                    node.endpoint().to(peer.endpoint()).lagBy(ofMillis(lag));
                }
            }
            scene.cluster.runFor(ofSeconds(5));
        }
        long redirects = scene.count("redirects_total");
        scene.cluster.runFor(ofSeconds(60));
        assertThat(scene.count("redirects_total")).isEqualTo(redirects);
        assertThat(scene.stream.inspectOn(scene.leader.name()).leading()).isTrue();
    }

    private static List<Long> slowestAppendsAfter(Consumer<Scene> fault) {
        return IntStream.rangeClosed(1, SEEDS)
                .mapToObj(seed -> {
                    Scene scene = new Scene(seed, ofMillis(20));
                    fault.accept(scene);
                    scene.cluster.runFor(ofSeconds(3));
                    scene.traffic.finishWithNothingLost();
                    return scene.traffic.slowest().toMillis();
                })
                .toList();
    }
}
