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

/** The short form of {@code faults run --extended --secure}. It is untimed, so it passes on a small or busy machine. */
class ExtendedFaultRunTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void deletionsGrpcAndTokensKeepTheirPromisesUnderFaults() throws IOException, InterruptedException {
        RunOptions options =
                new RunOptions(1, Duration.ZERO, 100, 100, List.of(Episode.KILL_REGISTRY_LEADER), false, true);

        Verdict verdict = new FaultRun(options, dir, _ -> {}).onLocalCluster(4, true);

        assertThat(verdict.passed())
                .withFailMessage(() -> dir + "\n" + verdict.report())
                .isTrue();
        List<String> mustHappen = List.of(
                "over gRPC, Append: OK",
                "over gRPC, Read: OK",
                "over gRPC, tails opened",
                "retention, TRUNCATE: OK",
                "retention, DELETE with a condition: OK",
                "retention, DELETE_FOR_GOOD with a condition: OK",
                "items of the feed, EVENTS",
                "erasures: OK",
                "requests by intruders: DENIED");
        assertThat(mustHappen).allMatch(name -> verdict.countOf(name) > 0, "happened in the run");
    }
}
