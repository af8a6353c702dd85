package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.ClusterStatus.NodeStatus;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection between two nodes stays open, but its reader has stopped for good. */
class UnreadLinkTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void theNodesReplaceItByThemselves(long seed) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c");
        SplittableRandom random = new SplittableRandom(seed);
        List<SimNode> nodes = cluster.nodes();
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        stream.moveAndAwaitSettled("a", "b", "c");

        for (int fault = 0; fault < 4; fault++) {
            int from = random.nextInt(3);
            nodes.get(from).wedgeLinkTo(nodes.get((from + random.nextInt(1, 3)) % 3));
            var _ = stream.append("during " + fault);
            cluster.runFor(ofMillis(random.nextInt(8_000)));
        }
        for (int second = 0; second < 25; second++) {
            var _ = stream.append("after " + second);
            cluster.runFor(ofSeconds(1));
        }

        assertThat(cluster.registry().status().nodes()).allMatch(NodeStatus::isHealthy);
        cluster.healAndVerify();
    }
}
