package io.streamlift.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.storage.ShuffledTasks;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PeakMonitorTest {
    private final ShuffledTasks tasks = new ShuffledTasks(new Random(1));
    private final List<Boolean> changes = new ArrayList<>();
    private long journalEnd;
    private boolean hasRoom = true;
    private final PeakMonitor monitor = new PeakMonitor(100, () -> journalEnd, () -> hasRoom, tasks, changes::add);

    @Test
    void aPeakBeginsAtTheRateAndOutlastsAStall() {
        writeEachSecond(99, 99, 99);
        assertThat(changes).isEmpty();

        writeEachSecond(100, 0, 0, 0, 0, 50, 49, 49, 49, 49);
        assertThat(changes).containsExactly(true);

        writeEachSecond(49);
        assertThat(changes).containsExactly(true, false);
    }

    @Test
    void itEndsWithNoFurtherWriteAndLeavesNoTimer() {
        writeEachSecond(100);
        tasks.idle();
        writeEachSecond(100);

        assertThat(changes).containsExactly(true, false, true);
    }

    @Test
    void thereIsNoneOnADiskThatIsFilling() {
        writeEachSecond(100);
        hasRoom = false;
        writeEachSecond(100, 100);

        assertThat(changes).containsExactly(true, false);
    }

    private void writeEachSecond(long... bytes) {
        for (long each : bytes) {
            monitor.watch();
            journalEnd += each;
            tasks.runFor(1_000);
        }
    }
}
