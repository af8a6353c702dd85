package io.streamlift.system;

import static io.streamlift.system.StreamContents.fill;
import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SalvagedExpiryTest {
    @Test
    void whatHadExpiredStaysGoneThoughOnlyANodeThatHasLeftKnowsTheLatestRecord(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = new TestCluster("salvaged-expiry", 2)) {
            LocalProcess left = cluster.homeOf("s");
            LocalProcess target = cluster.local.nodes().stream()
                    .filter(node -> !node.name().equals(left.name()))
                    .findAny()
                    .orElseThrow();
            fill(cluster, "s", 3, 10);
            cluster.client.retention("s").limit(1_000, 0).join();
            eventually(
                    "the events have expired",
                    () -> cluster.blocking.read("s", 0, 10).isEmpty());
            cluster.wave("s", 1, target.name());
            cluster.local.stop();

            Cli.run("backup salvage " + dir + " " + left.dataDir()).failedSaying("most of its nodes are missing");

            assertThat(Cli.run("backup verify " + dir + " --json")
                            .json()
                            .get("events")
                            .asLong())
                    .isZero();
        }
    }
}
