package io.streamlift.system;

import static io.streamlift.system.AfterRecoveryTest.resume;
import static io.streamlift.system.StreamContents.fill;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restored stream keeps besides its events: its cuts, and the factor that it is owed. */
class AfterRestoreTest {
    @TempDir
    Path dir;

    @Test
    void aTailFromBeyondWhatWasRestoredIsToldLost() throws Exception {
        try (TestCluster old = new TestCluster("before-restore", 1)) {
            for (int generation = 1; generation <= 2; generation++) {
                fill(old, "s", 2, 10);
                old.cli("backup create " + dir).succeeded();
            }
        }
        Files.delete(dir.resolve("part-1-of-1/000002/000000.data"));

        try (TestCluster fresh = new TestCluster("after-restore", 1)) {
            fresh.cli("backup restore " + dir).failedSaying("is missing");
            assertThat(fresh.cli("backup restore " + dir + " --generation 1")
                            .succeeded()
                            .err())
                    .contains("confirm-reset");
            fill(fresh, "s", 3, 10);
            int epoch = recoveryEpoch(fresh);

            assertThat(resume(fresh, "1")).isEqualTo("id: 2@" + epoch);
            assertThat(resume(fresh, "2")).isEqualTo("410");
            assertThat(resume(fresh, "2@" + epoch)).isEqualTo("id: 3@" + epoch);
            assertThat(resume(fresh, "0@2"))
                    .as("from a recovery after the backup")
                    .isEqualTo("410");
            Instant later = Instant.ofEpochMilli(
                    fresh.blocking.read("s", 4, 1).getFirst().timeMillis() + 1);
            fill(fresh, "s", 1, 10);
            fresh.cli("tail s --limit 1 --from-time " + later).succeeded();
            fresh.cli("stream confirm-reset --all").succeeded();
            assertThat(resume(fresh, "2")).isEqualTo("id: 3@" + epoch);
        }
    }

    @Test
    void aRecoveredStreamKeepsItsCutAndTheFactorThatItIsOwed() throws Exception {
        int epoch;
        try (TestCluster old = new TestCluster("recovered-before-restore", 2)) {
            fill(old, "s", 2, 10);
            old.wave("", 2);
            old.local.process("node-2").stop();
            old.cli("node retire node-2 --force --accept-data-loss").succeeded();
            old.cli("stream recover s --accept-data-loss").succeeded();
            fill(old, "s", 2, 10);
            epoch = recoveryEpoch(old);
            old.cli("backup create " + dir.resolve("live")).succeeded();
            old.local.process("node-1").stop();
            Cli.run("backup salvage " + dir.resolve("salvaged") + " "
                            + old.local.process("node-1").dataDir() + " "
                            + old.local.process("node-2").dataDir())
                    .succeeded();
        }

        try (TestCluster fresh = new TestCluster("recovered-after-restore", 2)) {
            fresh.cli("backup restore " + dir.resolve("salvaged")).succeeded();
            fresh.cli("backup restore " + dir.resolve("live") + " --prefix s --as owed")
                    .succeeded();

            assertThat(fresh.blocking.describe("owed").factor()).isEqualTo(2);
            assertThat(resume(fresh, "2@" + epoch)).isEqualTo("id: 3@" + epoch);
            assertThat(resume(fresh, "2")).isEqualTo("410");
        }
    }

    @Test
    void aSalvageThatDamageCutsShortGetsACut() throws Exception {
        try (TestCluster old = new TestCluster("before-damaged-salvage", 1)) {
            fill(old, "s", 2, 10);
            old.local.process("node-1").stop();
            Cli.run("backup salvage " + dir + " " + old.local.process("node-1").dataDir())
                    .succeeded();
        }
        Files.delete(dir.resolve("part-1-of-1/000001/000000.data"));

        try (TestCluster fresh = new TestCluster("after-damaged-salvage", 1)) {
            fresh.cli("backup restore " + dir).failedSaying("is missing");
            fill(fresh, "s", 3, 10);

            assertThat(resume(fresh, "1")).isEqualTo("410");
        }
    }

    private static int recoveryEpoch(TestCluster cluster) {
        return cluster.blocking.describe("s").record().recovery().epoch();
    }
}
