package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** An operator who stops a wave wants less copying, so the moves that it leaves under way keep its cap. */
class StoppedWaveTest {
    private static final long SEED = 8;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aPausedWaveKeepsItsCap() {
        long wave = beginSlowCopy();

        cluster.registry().administer(new AdminRequest.PauseWave(wave));

        requireCappedUntilLifted(wave);
    }

    @Test
    void aCancelledWaveKeepsItsCapUntilItsMovesHaveEnded() {
        long wave = beginSlowCopy();

        cluster.registry().administer(new AdminRequest.CancelWave(wave));

        requireCappedUntilLifted(wave);
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.registry().administer(new AdminRequest.SetWaveCap(wave, 1_000)))
                .isNotInstanceOf(RegistryReply.Wave.class);
    }

    /** It needs more than three minutes. */
    private long beginSlowCopy() {
        Traffic.fill(stream, 4_000);
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 2).withCap(20_000));
        cluster.runUntil(stream::isMoving);
        return wave;
    }

    private void requireCappedUntilLifted(long wave) {
        cluster.runFor(ofSeconds(45));
        assertThat(stream.isMoving()).isTrue();

        cluster.registry().administer(new AdminRequest.SetWaveCap(wave, 0));
        cluster.runFor(ofSeconds(20));
        assertThat(stream.isSettledOn("a", "b")).isTrue();
    }
}
