package io.streamlift.system;

import static io.streamlift.system.AfterRecoveryTest.resume;
import static io.streamlift.system.StreamContents.fill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.streamlift.backup.format.BackupDirectory;
import io.streamlift.backup.format.Birth;
import io.streamlift.backup.format.Part;
import io.streamlift.backup.format.SavedStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restored stream keeps besides its events: its cuts, the factor that it is owed, and its ages. */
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

    /** The test's own clock, which the first node shares, is the one that counts as two days slow. */
    @Test
    void aBackupOnTheMachineWhoseClockIsSlowExpiresNothing() throws Exception {
        long dayMillis = Duration.ofDays(1).toMillis();
        try (TestCluster old = new TestCluster("slow-backup-machine", 1)) {
            old.local.registry().forEach(member -> old.local.faults().setClockOffset(member, 2 * dayMillis));
            old.client.retention("s").limit(dayMillis, 0).join();
            fill(old, "s", 1, 10);
            TestCluster.eventually(
                    "the registry's clock is set",
                    () -> old.client.admin().activity(1).join().nowMillis() > System.currentTimeMillis() + dayMillis);
            long stampMillis = old.readAll("s").getFirst().timeMillis();

            old.cli("backup create " + dir).succeeded();

            SavedStream saved = new BackupDirectory(dir)
                    .generations(Part.WHOLE)
                    .getFirst()
                    .segments(_ -> {})
                    .next()
                    .getFirst();
            assertThat(Birth.millisOf(saved.births(), 0, stampMillis) - stampMillis)
                    .isCloseTo(2 * dayMillis, withinPercentage(1));
        }
    }

    private static int recoveryEpoch(TestCluster cluster) {
        return cluster.blocking.describe("s").record().recovery().epoch();
    }
}
