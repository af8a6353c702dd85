package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import io.streamlift.storage.memory.MemoryDisk;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What does not work beside a disk that other files have nearly filled. */
@ExtendWith(ExpectedToFail.class)
class FilledDiskIssues {
    @Test
    void aRebalanceSparesIt() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimNode filled = cluster.node("d");
        IntStream.range(0, 40).forEach(_ -> cluster.createStreamOn("a"));
        filled.disk().setOtherBytes(12 * MemoryDisk.AMPLE_BYTES);
        cluster.runFor(ofSeconds(30));
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());

        cluster.registry().administer(new AdminRequest.Rebalance(new UUID(1, 1), 0));
        cluster.runFor(ofSeconds(60));

        assertThat(cluster.streams()).noneMatch(stream -> stream.record().lists(filled.id()));
    }
}
