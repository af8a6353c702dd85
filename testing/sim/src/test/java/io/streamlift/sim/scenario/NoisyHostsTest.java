package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node's host stops it for a share of the time that changes every few seconds, and has nothing to do with the wave. */
class NoisyHostsTest {
    private static final List<String> NODES = List.of("a", "b", "c");

    /** At the least even pace they take 18 s, and at the floor twice as long. */
    private static final int STREAMS = 6_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aWaveKeepsItsEvenPace(long seed) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, NODES.toArray(String[]::new));
        SplittableRandom random = new SplittableRandom(seed);
        fillA(cluster);
        List<Traffic> traffic = NODES.stream()
                .map(node -> new Traffic(cluster, cluster.createStreamOn(node), ofMillis(10)))
                .toList();
        IntStream.range(0, 5).forEach(_ -> runNoisily(cluster, random, 20));

        long wave = cluster.startWave(WaveSpec.of(new Selection("idle/", null, null, null), 3));
        IntStream.range(0, 11).forEach(spell -> runNoisily(cluster, random, 30 + 4 * spell));

        assertThat(cluster.wave(wave).upgraded()).isEqualTo(STREAMS);
        traffic.forEach(Traffic::finishWithNothingLost);
    }

    private static void runNoisily(SimulatedCluster cluster, SplittableRandom random, int stopMillis) {
        NODES.forEach(node -> cluster.node(node).stutter(ofMillis(stopMillis), random.nextDouble(0.05, 0.25)));
        cluster.runFor(ofSeconds(2));
    }

    private static void fillA(SimulatedCluster cluster) {
        cluster.runFor(ofSeconds(2));
        int home = cluster.node("a").id();
        List<SimStream> streams = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> StreamName.of("idle/" + number))
                .filter(name -> cluster.registry().view().slotOf(name).get(0) == home)
                .limit(STREAMS)
                .map(cluster::stream)
                .toList();
        streams.stream().map(stream -> stream.append("first")).toList().forEach(cluster::await);
    }
}
