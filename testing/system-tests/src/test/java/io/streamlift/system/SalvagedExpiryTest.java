package io.streamlift.system;

import static io.streamlift.system.StreamContents.fill;
import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.backup.format.BackupDirectory;
import io.streamlift.backup.format.Birth;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.local.LocalProcess;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SalvagedExpiryTest {
    @Test
    void whatHadExpiredStaysGoneThoughOnlyANodeThatHasLeftKnowsTheLatestRecord(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = new TestCluster("salvaged-expiry", 2)) {
            fill(cluster, "s", 3, 10);
            LocalProcess left = cluster.homeOf("s");
            LocalProcess target = cluster.local.nodes().stream()
                    .filter(node -> !node.name().equals(left.name()))
                    .findAny()
                    .orElseThrow();
            cluster.client.retention("s").limit(1_000, 0).join();
            eventually(
                    "the events have expired",
                    () -> cluster.blocking.read("s", 0, 10).isEmpty());
            cluster.wave("s", 1, target.name());
            cluster.local.stop();

            Cli.run("backup salvage " + dir + " " + left.dataDir()).failedSaying("most of its nodes are missing");

            assertThat(Cli.run("backup verify " + dir + " --json")
                            .jsonLines()
                            .getFirst()
                            .get("events")
                            .asLong())
                    .isZero();
        }
    }

    /** The other node's clock is the right one here, so the first node and the salvage are two hours slow. */
    @Test
    void aSalvageOnAMachineWithASlowClockSavesYoungEventsAsYoung(@TempDir Path dir) throws Exception {
        long slowMillis = Duration.ofHours(2).toMillis();
        try (TestCluster cluster = new TestCluster("salvaged-slow", 2)) {
            fill(cluster, "s", 1, 10);
            LocalProcess slow = cluster.homeOf("s");
            LocalProcess right = cluster.local.nodes().stream()
                    .filter(node -> !node.name().equals(slow.name()))
                    .findAny()
                    .orElseThrow();
            long stampMillis = cluster.readAll("s").getFirst().timeMillis();
            cluster.local.faults().setClockOffset(right, slowMillis);
            right.stop();
            right.start();
            cluster.local.stop();

            Cli.run("backup salvage " + dir + " " + slow.dataDir() + " " + right.dataDir())
                    .succeeded();

            try (BackupDirectory backup = new BackupDirectory(dir)) {
                SavedStream saved = backup.finished(null, 0, _ -> {})
                        .getFirst()
                        .segments(_ -> {})
                        .next()
                        .getFirst();
                assertThat(Birth.millisOf(saved.births(), 0, stampMillis))
                        .isGreaterThan(stampMillis + slowMillis - 60_000);
            }
        }
    }
}
