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

/** A short, light and untimed form of {@code streamlift faults run}. A failure keeps its record and its logs. */
class FaultRunTest {
    private static final List<Episode> EPISODES = List.of(
            Episode.PARTITION_NODE,
            Episode.KILL_EVERYTHING,
            Episode.OLD_DISK,
            Episode.SLIGHTLY_OLD_DISK,
            Episode.RESTART_AFTER_CRASH);

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void everyPromiseHoldsUnderLoadWavesAndFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws IOException, InterruptedException {
        RunOptions options = new RunOptions(1, Duration.ZERO, 210, 200, EPISODES, false);

        Verdict verdict = new FaultRun(options, dir, _ -> {}).onLocalCluster(4);

        assertThat(verdict.passed())
                .as("the run in %s:%n%s", dir, verdict.report())
                .isTrue();
        for (String happened : List.of(
                "appends: OK",
                "appends: CONFLICT",
                "retries: OK",
                "events read",
                "events delivered",
                "events read back",
                "claims tested, SAFE: SERVES",
                "claims tested, LOST: LOST",
                "recoveries from a sound copy",
                "expectations: P5",
                "expectations: WAVES")) {
            assertThat(verdict.countOf(happened)).as(happened).isPositive();
        }
    }
}
