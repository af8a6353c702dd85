package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpenMovesTest {
    private static final int SHARE = 12;

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");

    @Test
    void aWaveBehindASlowRegistryKeepsWithinEachNodesShareAndEnds() {
        IntStream.range(0, 600)
                .mapToObj(number -> cluster.stream("s/" + number).append("first"))
                .toList()
                .forEach(cluster::await);
        cluster.registry().shareOpenMoves(SHARE);
        cluster.registry().slowBy(ofMillis(200));

        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        long mostOpen = 0;
        for (int looks = 0; !cluster.wave(wave).hasEnded(); looks++) {
            assertThat(ofMillis(50L * looks)).isLessThan(ofSeconds(60));
            cluster.runFor(ofMillis(50));
            mostOpen = Math.max(mostOpen, cluster.registry().status().syncing());
        }

        assertThat(mostOpen).isBetween(2L * SHARE, 4L * SHARE);
    }

    @Test
    void movesThatHaveLostTheirMajorityLeaveTheirPlacesToOthers() {
        List<SimStream> stuck = streamsOn(8, "a", "b");
        List<SimStream> sound = streamsOn(2, "a", "c");
        cluster.registry().shareOpenMoves(2);
        cluster.runFor(ofSeconds(2));
        cluster.registry().onAsked(change -> {
            if (change instanceof RecordChange.Plan && cluster.node("b").isRunning()) {
                cluster.node("b").pause();
            }
        });
        stuck.forEach(stream -> stream.moveTo("a"));
        cluster.runUntil(() -> stuck.stream().anyMatch(SimStream::isMoving));
        cluster.runFor(ofMillis(300));
        cluster.node("b").crash();

        sound.forEach(stream -> stream.moveTo("a"));
        cluster.runFor(ofSeconds(15));

        assertThat(sound).allMatch(stream -> stream.isSettledOn("a"));
    }

    private List<SimStream> streamsOn(int count, String... nodes) {
        List<SimStream> streams = IntStream.range(0, count)
                .mapToObj(_ -> cluster.createStreamOn(nodes[0]))
                .toList();
        for (SimStream stream : streams) {
            stream.appendAndAwaitAck("first");
            stream.moveAndAwaitSettled(nodes);
        }
        return streams;
    }
}
