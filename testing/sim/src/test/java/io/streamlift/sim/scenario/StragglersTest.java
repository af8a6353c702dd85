package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A wave onto new nodes, some of which are stopped for a third of the time. A node's name begins with its zone. */
class StragglersTest {
    private static final int STREAMS = 4_000;
    private static final List<String> NEW = List.of("a1", "a2", "b1", "b2", "c1");

    /** About 250 streams a second. */
    private static final long CAP = 1 << 20;

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "old");

    @Test
    void aDemotedTargetGetsFewerStreamsUnlessItIsAloneInItsZone() {
        assertThat(shareOfA1(ofMillis(8), "a1", "c1")).isBetween(0.02, 0.3);
    }

    @Test
    void soDoesOneThatIsLostAgainAndAgain() {
        assertThat(shareOfA1(ofSeconds(1), "a1")).isLessThan(0.3);
    }

    /** Without a fault it would be half. */
    private double shareOfA1(Duration stop, String... stopped) {
        cluster.runFor(ofSeconds(2));
        List<SimStream> streams = IntStream.range(0, STREAMS)
                .mapToObj(number -> cluster.stream("s/" + number))
                .toList();
        streams.stream().map(stream -> stream.append("first")).toList().forEach(cluster::await);
        NEW.forEach(name -> cluster.addNode(name, Hardware.ordinary(name.substring(0, 1), 1))
                .start());
        cluster.runFor(ofSeconds(28));
        List.of(stopped).forEach(name -> cluster.node(name).stutter(stop, 1 / 3.0));
        cluster.runFor(ofSeconds(8));

        long wave = cluster.startWave(
                WaveSpec.of(Selection.EVERYTHING, 3).withOnto(NEW).withCap(CAP));
        for (int seconds = 0; !cluster.wave(wave).hasEnded(); seconds++) {
            assertThat(seconds).isLessThan(90);
            cluster.runFor(ofSeconds(1));
        }

        assertThat(streams)
                .allSatisfy(stream -> assertThat(stream.quorum())
                        .map(name -> name.charAt(0))
                        .containsExactlyInAnyOrder('a', 'b', 'c'));
        return (double) streams.stream()
                        .filter(stream -> stream.quorum().contains("a1"))
                        .count()
                / STREAMS;
    }
}
