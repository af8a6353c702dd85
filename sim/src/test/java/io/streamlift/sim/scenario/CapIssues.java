package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Moves that crawl at another wave's cap. */
@ExtendWith(ExpectedToFail.class)
class CapIssues {
    @Test
    void theMovesThatACancelledWaveHasLeftAreNotHeldToTheCapOfAPausedOne() {
        assumeTrue(endsBesideAWaveThatIsPaused(false), "beside a running wave the move ends");

        assertThat(endsBesideAWaveThatIsPaused(true)).as("the move has ended").isTrue();
    }

    private static boolean endsBesideAWaveThatIsPaused(boolean paused) {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream capped = cluster.createStreamOn("a");
        SimStream other = cluster.createStreamOn("a");
        Traffic.fill(capped, 1_024);
        Traffic.fill(other, 4_096);
        long slow = cluster.startWave(waveOf(capped).withCap(1_000));
        cluster.runFor(ofSeconds(10));
        if (paused) {
            var _ = cluster.registry().administer(new AdminRequest.PauseWave(slow));
        }
        long fast = cluster.startWave(waveOf(other).withCap(500_000));
        cluster.runUntil(() -> other.record().isMoving());
        cluster.runFor(ofSeconds(1));
        var _ = cluster.registry().administer(new AdminRequest.CancelWave(fast));
        cluster.runFor(ofMinutes(2));
        return !other.record().isMoving();
    }

    private static WaveSpec waveOf(SimStream stream) {
        return WaveSpec.of(Selection.ofPrefix(stream.name().toString()), 3);
    }
}
