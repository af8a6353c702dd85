package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.Build;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member that still runs the second release may have diverged unnoticed, so an upgraded one never helps it to take office. */
class MixedElectionTest {
    @Test
    void theUpgradedMemberTakesOverThoughTheReleasedOneHasTheLongerLog(@TempDir Path scratch) throws Exception {
        LocalCluster local = LocalCluster.start(
                scratch.resolve("cluster"),
                ClusterOptions.of(1).withLoops(1).withHeapMib(512),
                Release.SECOND.build(scratch));
        try (TestCluster cluster = new TestCluster("mixed-election", local)) {
            LocalProcess upgraded = local.registry().stream()
                    .filter(member -> !member.isLeader())
                    .findFirst()
                    .orElseThrow();
            upgraded.stop();
            upgraded.use(Build.own());
            upgraded.start();
            eventually("the cluster is healthy", () -> cluster.status().isHealthy());
            List<LocalProcess> released = local.registry().stream()
                    .filter(member -> !member.equals(upgraded))
                    .toList();

            upgraded.pause();
            // One batch of entries waits in its socket.
            for (String stream : TestCluster.names("missed/", 5)) {
                cluster.appendToEach(List.of(stream));
            }
            List<LocalProcess> leaderFirst = released.getFirst().isLeader() ? released : released.reversed();
            LocalProcess survivor = leaderFirst.getLast();
            long termsLed = termsLedBy(survivor);
            leaderFirst.getFirst().kill();
            upgraded.resume();

            eventually("a member leads", () -> upgraded.isLeader() || survivor.isLeader());
            cluster.appendToEach(List.of("afterwards"));
            assertThat(termsLedBy(survivor)).isEqualTo(termsLed);
            leaderFirst.getFirst().start();
            eventually("the cluster is healthy", () -> cluster.status().isHealthy());
            assertThat(cluster.status().streams()).isEqualTo(6);
        }
    }

    private static long termsLedBy(LocalProcess member) throws IOException {
        return Files.readAllLines(member.log()).stream()
                .filter(line -> line.contains("this member leads the registry"))
                .count();
    }
}
