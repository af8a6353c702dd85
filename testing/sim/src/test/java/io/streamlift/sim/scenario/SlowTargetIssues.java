package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What does not work while a move needs a node with a very slow disk. A simulated flush takes two steps. */
@ExtendWith(ExpectedToFail.class)
class SlowTargetIssues {
    @Test
    void aWrittenStreamMovesThoughOneTargetTakesASecondAndAHalfToFlush() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        cluster.node("c").disk().slowTo(ofMillis(749), ofMillis(750));
        var _ = new Traffic(cluster, stream, ofMillis(50));

        cluster.startWave(WaveSpec.of(Selection.ofPrefix(""), 3));
        cluster.runFor(ofSeconds(60));

        assertThat(stream.quorum()).hasSize(3);
    }
}
