package io.streamlift.node.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.pacing.Demotion;
import io.streamlift.node.pacing.LoadMonitor;
import io.streamlift.node.pacing.NodeLoad;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A busy node answers everything in time for a minute, and grants a window of 32. */
class KeepingUpTest {
    @ParameterizedTest
    @CsvSource({"1, 5, 5, true", "1, 32, 32, false", "1, 5, 35, false", "4, 8, 8, false", "4, 2, 2, true"})
    void itKeepsUpOnlyIfNoWindowMayBeFull(int shards, int openCalls, int busiestConnection, boolean keepsUp) {
        NodeLoad load =
                new NodeLoad(Stream.generate(LoadMonitor::new).limit(shards).toList(), new Demotion(shards));
        KeepingUp keepingUp = new KeepingUp(0);
        var sample = new LoadMonitor.Sample(50, 0, 300, openCalls, false, false, LoadMonitor.Input.NONE);

        for (long millis = 0; millis < 60_000; millis += 50) {
            keepingUp.tick(millis * 1_000_000, 0, busiestConnection, sample, load);
        }

        assertThat(keepingUp.isProven()).isEqualTo(keepsUp);
    }
}
