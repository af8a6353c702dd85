package io.streamlift.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpareTimeTest {
    @ParameterizedTest
    @CsvSource({"true,0,0.3,true", "true,0,0.9,false", "false,0,0.3,false", "false,1,0.9,true"})
    void aNodeWithClientsHasTimeToSpareIfACoreIsIdleOrItsThreadsHaveSlack(
            boolean fit, double idleCores, double load, boolean spare) {
        var time = new SpareTime(new AtomicLong()::incrementAndGet, () -> fit, () -> idleCores, () -> load);

        assertThat(time.isSpare()).isEqualTo(spare);
    }

    /** That holds however little of a core it gets. */
    @Test
    void aThreadThatNeverSleepsLeavesNoSlack() {
        assumeTrue(Files.exists(Path.of("/proc/self/schedstat")));
        ForegroundLoad load = new ForegroundLoad();
        var _ = load.busiestShare();

        for (long begunNanos = System.nanoTime(); System.nanoTime() - begunNanos < 1_000_000_000; ) {
            Thread.onSpinWait();
        }

        assertThat(load.busiestShare()).isGreaterThan(0.6);
    }
}
