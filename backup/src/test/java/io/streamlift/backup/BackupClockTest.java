package io.streamlift.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.backup.format.Birth;
import io.streamlift.protocol.stream.AgeMark;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupClockTest {
    /** The true time is 900,000, and a clock that shows 100,000 has just stamped the event. */
    @ParameterizedTest
    @CsvSource({"100000, 900000", "900000, 100000", "900000, 0"})
    void oneRightClockShowsThatAnEventIsNew(long ownMillis, long registryMillis) {
        long now = Backup.laterOf(() -> ownMillis, registryMillis).getAsLong();

        List<Birth> births = Birth.of(List.of(new AgeMark(0, 100_000, 0)), now, now);

        assertThat(Birth.millisOf(births, 0, 100_000)).isEqualTo(900_000);
    }
}
