package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.swarm.HalfUpgraded;
import io.streamlift.sim.swarm.HalfUpgraded.Loss;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node is lost when few of its streams have been upgraded. Those that are down must not hold up those that are not. */
class HalfUpgradedTest {
    private static final long SEED = 9;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c");

    @Test
    void upgradedStreamsFailOverAtOnceAmongThousandsThatAreDownAndWithNoRegistry() {
        play(new HalfUpgraded(3_000, 1, Loss.KILL, true, false));
    }

    /** There are more searches than a node admits calls, which is how upgraded tails once came to be refused. */
    @Test
    void soTheyDoWhileManyGatewaysSearchAtOnce() {
        play(new HalfUpgraded(10_000, 10, Loss.KILL, true, false));
    }

    @ParameterizedTest
    @CsvSource({"KILL, true", "PAUSE, true", "CUT_OFF, false"})
    void soTheyDoWhileTheGatewayAppendsToThoseThatAreDown(Loss loss, boolean registryDown) {
        play(new HalfUpgraded(2_000, 1, loss, registryDown, true));
    }

    private void play(HalfUpgraded drill) {
        drill.play(cluster, cluster.node("a"));

        assertThat(cluster.counters()).containsEntry("requests_overloaded_total", 0L);
    }
}
