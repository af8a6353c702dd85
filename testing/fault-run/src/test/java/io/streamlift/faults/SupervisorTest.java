package io.streamlift.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.faults.check.Checker;
import io.streamlift.faults.check.Verdict;
import io.streamlift.faults.history.Recorder;
import io.streamlift.faults.load.Waves;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SupervisorTest {
    @TempDir
    Path dir;

    @Test
    void aRunThatEndsPasses() throws Exception {
        assertThat(verdictOf(Duration.ofMinutes(1), () -> {}).passed()).isTrue();
    }

    @Test
    void aRunThatThrowsFails() throws Exception {
        Verdict verdict = verdictOf(Duration.ofMinutes(1), () -> {
            throw new IOException("no disk");
        });

        assertThat(verdict.report()).contains("does not throw java.io.IOException: no disk", "FAILED");
    }

    @Test
    void aRunThatHangsFails() throws Exception {
        CountDownLatch release = new CountDownLatch(1);
        Verdict verdict = verdictOf(Duration.ofMillis(50), release::await);
        release.countDown();

        assertThat(verdict.report()).contains("does not hang", "FAILED");
    }

    private Verdict verdictOf(Duration longestSilence, Waves.Procedure script) throws Exception {
        try (Recorder recorder = new Recorder(dir, _ -> {})) {
            new Supervisor(recorder, longestSilence).run(script);
        }
        return Checker.check(dir);
    }
}
