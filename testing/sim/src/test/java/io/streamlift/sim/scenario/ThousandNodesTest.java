package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The largest cluster that is promised: a wave under load, and then a machine lost for good. */
class ThousandNodesTest {
    private static final long SEED = 1;
    private static final int NODES = 1_000;
    private static final int STREAMS = 10_000;

    /** Placement gives each node about a dozen, whatever the size of the cluster. */
    private static final int MOST_PEERS = 24;

    private static final int NEW_NODES = 20;

    /** A node of the smallest zone gets a sixth of the streams, and so needs 163 senders. */
    private static final int MOST_SENDERS = 200;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED);

    @Test
    void theyGrowEveryStreamWithFewPeersEachAndRepairALostMachine() {
        addNodes(0, NODES);
        List<SimStream> streams = createStreams();
        var traffic = new Traffic(cluster, streams.getFirst(), ofMillis(20));

        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        runUntil(() -> cluster.wave(wave).hasEnded());

        assertThat(cluster.wave(wave).upgraded()).isEqualTo(STREAMS);
        assertThat(peersByNode(streams).values())
                .allSatisfy(peers -> assertThat(peers).hasSizeLessThanOrEqualTo(1 + MOST_PEERS));

        var lost = cluster.node(streams.getFirst().quorum().getFirst());
        lost.crash();
        appendToAll(streams, "with a machine gone");
        lost.retire();
        runUntil(() -> streams.stream()
                .noneMatch(stream -> stream.isMoving() || stream.quorum().contains(lost.name())));

        traffic.finishWithNothingLost();
        assertThat(traffic.slowest()).isLessThan(ofSeconds(2));
        assertThat(streams).allSatisfy(stream -> assertThat(stream.quorum()).hasSize(3));
        assertThat(streams)
                .filteredOn(stream -> stream.history().knownEnd() != 2)
                .containsExactly(streams.getFirst());
        // Each read takes simulated time, in which a thousand nodes tick.
        for (SimStream stream : streams.subList(1, 200)) {
            assertThat(stream.readAll()).containsExactly("at factor 1", "with a machine gone");
        }
    }

    @Test
    void aWaveOntoTwentyNewNodesEndsAndGivesEachOnlyItsShareOfTheSenders() {
        addNodes(0, NODES - NEW_NODES);
        List<SimStream> streams = createStreams();
        List<String> owners =
                streams.stream().map(stream -> stream.quorum().getFirst()).toList();
        List<String> added = addNodes(NODES - NEW_NODES, NODES);
        var traffic = new Traffic(cluster, streams.getFirst(), ofMillis(20));

        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withOnto(added));
        runUntil(() -> cluster.wave(wave).hasEnded());

        traffic.finishWithNothingLost();
        assertThat(traffic.slowest()).isLessThan(ofSeconds(2));
        assertThat(cluster.wave(wave).upgraded()).isEqualTo(STREAMS);
        for (String target : added) {
            assertThat(IntStream.range(0, STREAMS)
                            .filter(i -> streams.get(i).quorum().contains(target))
                            .mapToObj(owners::get)
                            .distinct())
                    .hasSizeBetween(1, MOST_SENDERS);
        }
        for (SimStream stream : streams.subList(1, 50)) {
            assertThat(stream.readAll()).containsExactly("at factor 1");
        }
    }

    private List<String> addNodes(int from, int toExclusive) {
        for (int i = from; i < toExclusive; i++) {
            cluster.addNode("n" + i, Hardware.ordinary("zone" + i % 3, 1)).start();
        }
        runUntil(() -> cluster.nodes().stream().allMatch(SimNode::isServing));
        cluster.runFor(ofSeconds(2));
        return IntStream.range(from, toExclusive).mapToObj(i -> "n" + i).toList();
    }

    private List<SimStream> createStreams() {
        List<SimStream> streams = IntStream.range(0, STREAMS)
                .mapToObj(i -> cluster.stream("s/" + i))
                .toList();
        appendToAll(streams, "at factor 1");
        return streams;
    }

    /** The conditions here are too slow to test after every step. */
    private void runUntil(BooleanSupplier condition) {
        for (int looks = 0; !condition.getAsBoolean(); looks++) {
            assertThat(looks).as("quarters of a second waited").isLessThan(120);
            cluster.runFor(ofMillis(250));
        }
    }

    private void appendToAll(List<SimStream> streams, String text) {
        streams.stream()
                .map(stream -> stream.append(text))
                .toList()
                .forEach(outcome -> assertThat(cluster.await(outcome)).isEqualTo(SimClient.Outcome.STORED));
    }

    /** Each node counts among its own peers. */
    private static Map<String, Set<String>> peersByNode(List<SimStream> streams) {
        Map<String, Set<String>> peers = new HashMap<>();
        for (SimStream stream : streams) {
            stream.quorum()
                    .forEach(node ->
                            peers.computeIfAbsent(node, _ -> new HashSet<>()).addAll(stream.quorum()));
        }
        return peers;
    }
}
