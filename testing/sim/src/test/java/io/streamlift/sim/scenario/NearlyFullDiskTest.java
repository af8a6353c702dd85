package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.storage.memory.MemoryDisk;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NearlyFullDiskTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");

    @Test
    void theRegistryNamesANodeWhoseDiskOtherFilesHaveFilled() {
        SimNode node = cluster.node("b");

        node.disk().setOtherBytes(12 * MemoryDisk.AMPLE_BYTES);
        assertThat(nearlyFullSoon()).isEqualTo(new RegistryReply.NearlyFull(NodeList.of(node.id())));

        node.disk().setOtherBytes(0);
        assertThat(nearlyFullSoon()).isEqualTo(new RegistryReply.NearlyFull(NodeList.EMPTY));
    }

    @Test
    void suchANodeGetsNoCopiesWhileOthersHaveRoom() {
        SimulatedCluster four = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimNode filled = four.node("d");
        IntStream.range(0, 20).forEach(_ -> four.createStreamOn("a"));
        filled.disk().setOtherBytes(12 * MemoryDisk.AMPLE_BYTES);
        four.runFor(ofSeconds(30));

        long wave = four.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        four.runUntil(() -> four.wave(wave).hasEnded());

        assertThat(four.streams())
                .hasSize(20)
                .allMatch(stream ->
                        stream.record().factor() == 3 && !stream.record().lists(filled.id()));
    }

    private RegistryReply nearlyFullSoon() {
        cluster.runFor(ofSeconds(30));
        return cluster.registry().administer(new AdminRequest.ListNearlyFull());
    }
}
