package io.streamlift.cli.trial;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.workload.report.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class DemoVerdictTest {
    private static final Verdict NOTHING_LOST = new Verdict(List.of(), List.of(), List.of(), 10, 200, 0, 0);

    @Test
    void oneFailedAppendFailsTheDemoThoughNothingWasLost() {
        DemoVerdict verdict = new DemoVerdict(NOTHING_LOST, 1);

        assertThat(verdict.passed()).isFalse();
        assertThat(String.join("\n", verdict.lines())).startsWith("FAILED").doesNotContain("PASSED");
        assertThat(new DemoVerdict(NOTHING_LOST, 0).lines().getFirst()).startsWith("PASSED");
    }
}
