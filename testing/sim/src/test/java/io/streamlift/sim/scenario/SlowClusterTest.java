package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.Readiness;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node is backlogged while it has a backlog, or is at fault. A cluster of slow machines that keeps up is healthy. */
class SlowClusterTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimStream stream = cluster.createStreamOn("a");

    SlowClusterTest() {
        stream.moveAndAwaitSettled("a", "b", "c");
    }

    @Test
    void nodesThatStoreEveryAppendLateBecomeReadyAlsoAfterARestart() {
        slowEachStepOfAFlush(cluster.nodes(), 150);

        appendFor(60);
        assertThat(cluster.registry().isReady(a)).isTrue();
        assertThat(cluster.registry().status().isHealthy()).isTrue();

        a.kill();
        a.start();
        appendFor(90);
        assertThat(cluster.registry().isReady(a)).isTrue();
    }

    @Test
    void theyAreBackloggedAgainOnceRequestsAreOverdue() {
        slowEachStepOfAFlush(cluster.nodes(), 150);
        appendFor(60);

        slowEachStepOfAFlush(cluster.nodes(), 450);
        appendFor(4);

        for (int second = 0; second < 60; second++) {
            appendFor(1);
            assertThat(cluster.registry().status().isHealthy()).isFalse();
        }
    }

    @Test
    void oneSlowNodeAmongFitOnesNeverBecomesReady() {
        slowEachStepOfAFlush(List.of(a), 150);

        appendFor(90);

        assertThat(cluster.registry().isReady(a)).isFalse();
    }

    @Test
    void theElectionsThatFollowTruncationsMakeNoNodeSeemToBeCatchingUp() {
        List<SimStream> streams =
                Stream.generate(() -> cluster.createStreamOn("a")).limit(20).toList();
        streams.forEach(each -> each.moveAndAwaitSettled("a", "b", "c"));
        streams.forEach(each -> each.appendAndAwaitAck("1", "2", "3", "4", "5", "6", "7", "8", "9", "10"));
        cluster.runUntil(() -> cluster.registry().status().isHealthy());
        slowEachStepOfAFlush(cluster.nodes(), 60);

        for (int step = 0; step < 150; step++) {
            SimStream next = streams.get(step % streams.size());
            var _ = next.retain(Request.ANY_POSITION, new RetentionChange(1 + step / streams.size(), null, false));
            var _ = next.append("x");
            cluster.runFor(ofMillis(250));

            assertThat(cluster.registry().status().nodes())
                    .noneMatch(node -> node.readiness() == Readiness.CATCHING_UP);
        }
    }

    private static void slowEachStepOfAFlush(Iterable<SimNode> nodes, int millis) {
        nodes.forEach(node -> node.disk().slowTo(ofMillis(millis - 1), ofMillis(millis)));
    }

    private void appendFor(int seconds) {
        for (int i = 0; i < 10 * seconds; i++) {
            var _ = stream.append("x");
            cluster.runFor(ofMillis(100));
        }
    }
}
