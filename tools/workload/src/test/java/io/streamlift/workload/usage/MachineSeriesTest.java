package io.streamlift.workload.usage;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.workload.report.MachineUse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineSeriesTest {
    @Test
    void aLogGivesSharesAndRatesAndItsTornEndIsLeftOut(@TempDir Path dir) throws IOException {
        Path log = Files.writeString(dir.resolve("a.machine"), """
                machine a
                at 1000.0
                cpu  10 0 10 10 0 0 0 0 0 0
                 254 0 vda 1 0 8 1 5 0 100 1 0 1 1 0 0 0 0 50 1
                 254 1 vda1 1 0 8 1 5 0 100 1 0 1 1 0 0 0 0 0 0
                Inter-|   Receive                                                |  Transmit
                  eth0: 9 10 0 0 0 0 0 0 9 10 0 0 0 0 0 0
                at 1002.0
                cpu  30 0 40 40 0 0 10 10 0 0
                 254 0 vda 1 0 8 1 5 0 108 1 0 1 1 0 0 0 0 250 1
                 254 1 vda1 1 0 8 1 5 0 108 1 0 1 1 0 0 0 0 0 0
                  eth0: 9 110 0 0 0 0 0 0 9 310 0 0 0 0 0 0
                at 1003.0
                cpu  31 0 4
                """);

        assertThat(MachineSeries.read(log, Instant.ofEpochSecond(1_000)).between(0.5, 3))
                .contains(new MachineUse("a", 0.2, 0.4, 0.1, 100, 2_048, 200));
    }
}
