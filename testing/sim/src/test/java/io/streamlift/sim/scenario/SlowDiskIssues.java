package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Readiness;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A disk whose flushes are only sometimes too slow is judged by the few that happen to be seen. */
@ExtendWith(ExpectedToFail.class)
class SlowDiskIssues {
    @Test
    void aWaveAvoidsATargetWhoseFlushesTakeUpTo380Millis() {
        var cluster = SimulatedCluster.of(5, "a", "b", "c", "d");
        SimStream stream = cluster.createStreamOn("a");
        SimNode usual = cluster.machineOf(
                cluster.registry().view().slotOf(stream.name()).get(1));
        usual.disk().slowTo(ofMillis(380));
        var _ = new Traffic(cluster, stream, ofMillis(20));

        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 2));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());

        assertThat(stream.quorum()).hasSize(2).doesNotContain(usual.name());
    }

    @Test
    void aNodeWithASlowDiskIsShownAsBackloggedAndNotAsMissed() {
        var cluster = SimulatedCluster.of(13, "a", "b", "c");
        SimNode a = cluster.node("a");
        SimStream stream = cluster.createStreamOn("a");
        a.kill();
        a.start();
        cluster.runUntil(a::isServing);
        a.disk().slowTo(ofMillis(900));
        for (int step = 0; step < 100; step++) {
            var _ = stream.append("slow");
            cluster.runFor(ofMillis(100));
        }

        assertThat(cluster.registry().status().nodes().getFirst().readiness()).isEqualTo(Readiness.BACKLOGGED);
    }
}
