package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A wave leaves in memory only the streams that are in use. */
class ColdMovesTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(5, "a", "b", "c", "d");
    private final List<SimStream> idle = IntStream.range(0, 300)
            .mapToObj(number -> cluster.stream("idle/" + number))
            .toList();
    private final SimStream busy = cluster.createStreamOn("a");
    private final Traffic traffic = new Traffic(cluster, busy, ofMillis(500));

    ColdMovesTest() {
        idle.stream().map(stream -> stream.append("first")).toList().forEach(cluster::await);
        cluster.runFor(ofMinutes(5));
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withOnto(List.of("b", "c", "d")));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        cluster.runFor(ofSeconds(1));
    }

    @Test
    void idleStreamsLeaveTheirNewNodesMemoryAtOnceAndAfterTheOldCopiesAreFreed() {
        assertThat(cluster.node("d").stats().get("cached_replicas")).isOne();

        cluster.runUntil(() -> cluster.registry().toDrop(cluster.node("a").id()).isEmpty());
        cluster.runFor(ofSeconds(1));
        assertThat(cluster.node("d").stats().get("cached_replicas")).isOne();
        traffic.finishWithNothingLost();
    }

    /** They were sealed ahead of older changes, whose part of the journal must still be kept. */
    @Test
    void nothingIsLostIfANodeThenLosesPower() {
        for (SimNode node : cluster.nodes()) {
            node.crash();
            node.start();
            cluster.runFor(ofSeconds(2));
        }

        assertThat(idle).allSatisfy(stream -> assertThat(stream.readAll()).containsExactly("first"));
        cluster.healAndVerify();
    }
}
