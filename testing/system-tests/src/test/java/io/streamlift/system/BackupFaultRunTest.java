package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.faults.FaultRun;
import io.streamlift.faults.RunOptions;
import io.streamlift.faults.check.Verdict;
import io.streamlift.faults.nemesis.Episode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The fault run's episode of a backup under load and a fault. */
class BackupFaultRunTest {
    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void allThatClientsHadSeenIsRestored(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws IOException, InterruptedException {
        RunOptions options = new RunOptions(1, Duration.ZERO, 70, 100, List.of(Episode.BACKUP), false);

        Verdict verdict = new FaultRun(options, dir, _ -> {}).onLocalCluster(4);

        assertThat(verdict.passed())
                .as("the run in %s:%n%s", dir, verdict.report())
                .isTrue();
        assertThat(verdict.countOf("expectations: BACKUP")).isGreaterThan(10);
    }
}
