package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Beside one lasting fault, a wave or a repair ends as it should, or says why it cannot. */
class MovesEndTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
    private final SimStream stream = cluster.createStreamOn("a");

    @ParameterizedTest
    @CsvSource({"b, a", "b, b", "d, a", "d, c"})
    void aDrainEndsThoughTheLeaderCannotReachOneNode(String unreachable, String drained) {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.cut(cluster.node("a").endpoint(), cluster.node(unreachable).endpoint());
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(2));

        long drain = start(new AdminRequest.Drain(new UUID(1, 1), drained, 0));
        cluster.runFor(ofSeconds(20));

        assertThat(cluster.wave(drain).hasEnded()).isTrue();
        cluster.healAndVerify();
    }

    @Test
    void aWaveNamesTheLinkThatItWaitsFor() {
        cluster.cut(cluster.node("a").endpoint(), cluster.node("b").endpoint());

        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 1).withOnto(List.of("b")));
        cluster.runFor(ofSeconds(10));

        assertThat(cluster.wave(wave).obstacle()).contains("a cannot reach b");
    }

    @Test
    void aNodeInACrashLoopIsRepairedAroundAndTakesStreamsOnceItStaysUp() {
        stream.moveAndAwaitSettled("a", "b", "c");
        var _ = cluster.registry().administer(new AdminRequest.SetGracePeriod(15_000));

        crashLoop(cluster.node("a"), 4);
        assertThat(stream.quorum()).as("within the grace period").contains("a");
        crashLoop(cluster.node("a"), 15);
        assertThat(stream.quorum()).containsExactlyInAnyOrder("b", "c", "d");

        cluster.runFor(ofSeconds(20));
        stream.moveAndAwaitSettled("a", "b", "c");
    }

    @Test
    void aNodeInACrashLoopGivesUpTheStreamsThatCannotMoveWithoutIt() {
        SimStream pair = cluster.createStreamOn("a");
        pair.moveAndAwaitSettled("a", "b");
        stream.appendAndAwaitAck("first");
        crashLoop(cluster.node("a"), 50);
        cluster.runFor(ofSeconds(8));
        assertThat(pair.quorum()).as("after repair").hasSize(2).doesNotContain("a");
        assertThat(stream.quorum()).as("with no order").containsExactly("a");

        long drain = start(new AdminRequest.Drain(new UUID(1, 1), "a", 0));
        cluster.runFor(ofSeconds(8));

        assertThat(stream.quorum()).as(cluster.wave(drain).obstacle()).doesNotContain("a");
        cluster.healAndVerify();
    }

    @Test
    void aRebalanceLeavesANodeThatIsRestartingItsShare() {
        SimNode restarting = cluster.node("d");
        restarting.stop();
        cluster.runFor(ofSeconds(8));
        cluster.addNode("e", Hardware.ordinary(zoneOf(restarting), 1)).start();
        cluster.runFor(ofSeconds(5));

        start(new AdminRequest.Rebalance(new UUID(1, 1), 0));

        assertThat(cluster.registry().view().slots()).anyMatch(slot -> slot.get(0) == restarting.id());
    }

    private String zoneOf(SimNode node) {
        return Objects.requireNonNull(cluster.registry().view().node(node.id())).zone();
    }

    private void crashLoop(SimNode node, int starts) {
        for (int i = 0; i < starts; i++) {
            node.killProcess();
            cluster.runFor(ofMillis(1_500));
            node.start();
            cluster.runUntil(node::isServing);
        }
    }

    private long start(AdminRequest request) {
        return ((RegistryReply.Wave) cluster.registry().administer(request))
                .status()
                .id();
    }
}
