package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node deals with no more peers, and sends no more, among 1,000 nodes than among 140. */
class ClusterSizeTest {
    private static final long SEED = 1;
    private static final int STREAMS_A_NODE = 10;

    /** Streams fall on nodes at random, and the busiest of a thousand is a little busier than the busiest of 140. */
    private static final double SLACK = 1.25;

    /** The peers of the node that had the most, and the frames that the mean node sent. */
    private record Cost(int mostPeers, long framesEach) {}

    @Test
    void throughRestartsAndTheLossOfAZone() {
        Map<String, Cost> small = new Run(140).costs();
        Map<String, Cost> large = new Run(1_000).costs();

        assertThat(large).allSatisfy((phase, cost) -> {
            Cost limit = requireNonNull(small.get(phase));
            assertThat(cost.mostPeers()).as(phase).isLessThanOrEqualTo((int) (SLACK * limit.mostPeers()));
            assertThat(cost.framesEach()).as(phase).isLessThanOrEqualTo((long) (SLACK * limit.framesEach()));
        });
    }

    private static final class Run {
        final SimulatedCluster cluster = SimulatedCluster.of(SEED);
        final Map<String, Cost> costs = new LinkedHashMap<>();
        final int size;

        Run(int size) {
            this.size = size;
        }

        Map<String, Cost> costs() {
            fill();
            measure("at rest", 2, () -> {});
            measure("a node stops", 4, cluster.node("n70")::stop);
            measure("it returns", 4, cluster.node("n70")::start);
            measure(
                    "a zone is lost",
                    9,
                    () -> IntStream.range(0, size)
                            .filter(i -> i % 3 == 0)
                            .forEach(i -> cluster.node("n" + i).crash()));
            return costs;
        }

        void fill() {
            for (int i = 0; i < size; i++) {
                cluster.addNode("n" + i, Hardware.ordinary("zone" + i % 3, 1)).start();
            }
            runUntil(() -> cluster.nodes().stream().allMatch(SimNode::isServing));
            cluster.runFor(ofSeconds(2));
            IntStream.range(0, size * STREAMS_A_NODE)
                    .mapToObj(i -> cluster.stream("s/" + i).append("first"))
                    .toList()
                    .forEach(cluster::await);
            long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
            runUntil(() -> cluster.wave(wave).hasEnded());
        }

        void measure(String phase, int seconds, Runnable begin) {
            Map<Integer, BitSet> peers = new HashMap<>();
            long[] frames = {0};
            cluster.onFrame((from, to) -> {
                frames[0]++;
                peers.computeIfAbsent(from, _ -> new BitSet()).set(to);
                peers.computeIfAbsent(to, _ -> new BitSet()).set(from);
            });
            begin.run();
            cluster.runFor(ofSeconds(seconds));
            costs.put(
                    phase,
                    new Cost(
                            peers.values().stream()
                                    .mapToInt(BitSet::cardinality)
                                    .max()
                                    .orElseThrow(),
                            frames[0] / size));
        }

        /** The conditions here are too slow to test after every step. */
        void runUntil(BooleanSupplier condition) {
            for (int looks = 0; !condition.getAsBoolean(); looks++) {
                assertThat(looks).as("quarters of a second waited").isLessThan(120);
                cluster.runFor(ofMillis(250));
            }
        }
    }
}
