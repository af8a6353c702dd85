package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes are stopped for a third of the time, 20 ms at once, under appends that are spread evenly over many streams. */
class DemotedNodeTest {
    private static final Duration STOP = ofMillis(20);
    private static final double STOPPED_SHARE = 1 / 3.0;
    private static final int APPENDS_A_SECOND = 50;

    private final SplittableRandom random = new SplittableRandom(1);
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final List<SimStream> streams =
            IntStream.range(0, 600).mapToObj(i -> cluster.stream("chat/" + i)).toList();

    @Test
    void appendsAreAsQuickAsEverFromTwentySecondsAfterEachNodeBecomesSlow() {
        createAt(3);
        double calm = p99Over(30);

        for (SimNode slow : List.of(a, b)) {
            slow.stutter(STOP, STOPPED_SHARE);
            assertThat(p99Over(4)).as("before it is found").isGreaterThan(2 * calm);
            p99Over(16);
            assertThat(p99Over(40)).isLessThan(1.5 * calm);
            assertThat(slow.stats()).containsEntry("demoted", 1L);
            assertThat(cluster.registry().administer(new AdminRequest.ListMaintenance()))
                    .isInstanceOfSatisfying(
                            RegistryReply.Maintenance.class,
                            status -> assertThat(status.demoted().stream()).containsExactly(slow.id()));
            slow.stopStuttering();
        }

        p99Over(60);
        assertThat(count("demotions_total")).isEqualTo(2);
        cluster.healAndVerify();
    }

    @Test
    void clientsGoStraightToTheNextMemberAndComeBackOnceTheNodeHasRecovered() {
        createAt(3);
        a.stutter(STOP, STOPPED_SHARE);
        p99Over(60);
        long redirects = a.stats().getOrDefault("redirects_total", 0L);
        long served = a.stats().getOrDefault("appends_total", 0L);

        SimClient newcomer = cluster.addClient();
        for (SimStream stream : streams) {
            newcomer.append(stream, stream.prepare(Request.ANY_POSITION, "new"), _ -> {});
            cluster.runFor(ofMillis(20));
        }
        assertThat(a.stats().getOrDefault("redirects_total", 0L) - redirects)
                .as("until it has heard from the node")
                .isLessThan(3);
        assertThat(a.stats()).containsEntry("appends_total", served);

        a.stopStuttering();
        p99Over(120);
        assertThat(a.stats()).containsEntry("demoted", 0L);
        served = a.stats().getOrDefault("appends_total", 0L);
        p99Over(20);
        assertThat(a.stats().getOrDefault("appends_total", 0L) - served)
                .as("about its fifth")
                .isGreaterThan(150);
        cluster.healAndVerify();
    }

    /** Some quorums then have two slow members, and their commits must wait for one of them. */
    @Test
    void twoSlowNodesInFiveCostLessOnceTheyAreDemoted() {
        createAt(3);
        a.stutter(STOP, STOPPED_SHARE);
        b.stutter(STOP, STOPPED_SHARE);
        double before = p99Over(4);
        p99Over(16);
        assertThat(p99Over(40)).isLessThan(before);
        assertThat(count("demotions_total")).isEqualTo(2);
        cluster.healAndVerify();
    }

    @Test
    void aCalmWaveTakesNothingOverAndDemotesNobody() {
        createAt(1);
        long wave = cluster.startWave(WaveSpec.of(Selection.ofPrefix("chat/"), 3));
        while (!cluster.wave(wave).hasEnded()) {
            p99Over(1);
        }
        p99Over(10);
        assertThat(cluster.counters()).containsEntry("takeovers_total", 0L).containsEntry("demotions_total", 0L);
    }

    @Test
    void anEvenlySlowClusterDemotesNobody() {
        createAt(3);
        long handovers = count("handovers_total");
        cluster.nodes().forEach(node -> node.stutter(STOP, STOPPED_SHARE));
        p99Over(120);
        assertThat(count("demotions_total")).isZero();
        assertThat(count("handovers_total")).isEqualTo(handovers);
    }

    @Test
    void clientsSeldomLookElsewhereForStreamsThatHaveOneCopy() {
        createAt(1);
        a.stutter(STOP, STOPPED_SHARE);
        p99Over(50);
        assertThat(a.stats()).containsEntry("demoted", 1L);
        long redirects = count("redirects_total");
        long served = a.stats().getOrDefault("appends_total", 0L);

        p99Over(60);
        assertThat(count("redirects_total") - redirects)
                .isLessThan((a.stats().getOrDefault("appends_total", 0L) - served) / 8);
    }

    private void createAt(int factor) {
        streams.forEach(stream -> stream.appendAndAwaitAck("first"));
        long wave = cluster.startWave(WaveSpec.of(Selection.ofPrefix("chat/"), factor));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        cluster.runFor(ofSeconds(30));
        streams.forEach(stream -> stream.appendAndAwaitAck("second"));
    }

    /** Appends for so long, and returns the p99 in simulated milliseconds. */
    private double p99Over(int seconds) {
        List<Long> nanos = new ArrayList<>();
        for (int i = 0; i < seconds * APPENDS_A_SECOND; i++) {
            long began = cluster.world().nowNanos();
            var _ = streams.get(random.nextInt(streams.size()))
                    .append("at " + began)
                    .thenAccept(outcome -> {
                        if (outcome == SimClient.Outcome.STORED) {
                            nanos.add(cluster.world().nowNanos() - began);
                        }
                    });
            cluster.runFor(ofSeconds(1).dividedBy(APPENDS_A_SECOND));
        }
        cluster.runFor(ofMillis(200));
        assertThat(nanos).hasSize(seconds * APPENDS_A_SECOND);
        return nanos.stream().sorted().toList().get(nanos.size() * 99 / 100) / 1e6;
    }

    private long count(String counter) {
        return cluster.counters().getOrDefault(counter, 0L);
    }
}
