package io.streamlift.system;

import static io.streamlift.system.SalvageTest.setAside;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Kept;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.StoredEvent;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A recovery that waits four minutes for retries to end. It has a class of its own so that other tests can run meanwhile. */
class SalvageWaitTest {
    @Test
    @Timeout(value = 8, unit = TimeUnit.MINUTES)
    void aStreamWithACountIsRecoveredOnlyInTheWayThatTheOperatorChooses() throws Exception {
        try (TestCluster cluster = new TestCluster("salvage-count", 1)) {
            LocalProcess node = cluster.local.process("node-1");
            cluster.appendToEach(List.of("shown", "shown", "hidden", "hidden"));
            for (String stream : List.of("shown", "hidden")) {
                cluster.client.retention(stream).limit(Retention.UNLIMITED, 1).join();
            }
            long beforeLossNanos = System.nanoTime();
            setAside(cluster, node, 2);
            String options = " --accept-data-loss --from-dir " + node.dataDir().resolve("set-aside-1");

            cluster.cli("stream recover shown" + options).failedSaying("see --on-count");
            cluster.cli("stream recover shown --on-count show" + options).succeeded();
            cluster.cli("stream recover hidden --on-count hide" + options.replace(" --accept-data-loss", ""))
                    .failedSaying("so it must wait");
            cluster.cli("stream recover hidden --on-count hide" + options).succeeded();
            assertThat(Duration.ofNanos(System.nanoTime() - beforeLossNanos))
                    .as("the wait for retries of hidden events")
                    .isGreaterThan(Duration.ofMillis(Limits.ID_MEMORY_MILLIS));

            assertThat(cluster.blocking.read("shown", 0, 10))
                    .map(StoredEvent::position)
                    .containsExactly(1L);
            assertThat(cluster.blocking.read("hidden", 0, 10)).isEmpty();
            assertThat(cluster.blocking.append("hidden", 3, TestCluster.oneEvent()))
                    .isEqualTo(new AppendResult.WrongPosition(2));
            assertThat(cluster.client.retention("hidden").get().join())
                    .extracting(Kept::firstPosition, Kept::nextPosition)
                    .containsExactly(2L, 2L);
            assertThat(cluster.blocking.read("hidden", 0, 10)).isEmpty();
            assertThat(cluster.blocking.append("shown", 2, TestCluster.oneEvent()))
                    .isInstanceOf(AppendResult.Appended.class);

            assertThat(cluster.blocking.append("hidden", 2, TestCluster.oneEvent()))
                    .isInstanceOf(AppendResult.Appended.class);
            assertThat(cluster.blocking.read("hidden", 0, 10))
                    .map(StoredEvent::position)
                    .containsExactly(2L);
        }
    }
}
