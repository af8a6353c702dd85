package io.streamlift.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.backup.format.BackupClocks;
import io.streamlift.backup.format.Birth;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.AgeMark;
import io.streamlift.protocol.stream.StreamName;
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

    @ParameterizedTest
    @CsvSource({"100000, 900000, true", "900000, 100000, true", "100000, 110000, false"})
    void clocksThatDifferAreNamed(long ownMillis, long registryMillis, boolean differ) {
        assertThat(BackupClocks.of(ownMillis, registryMillis)
                        .warning()
                        .filter(text -> text.contains("800 s apart"))
                        .isPresent())
                .isEqualTo(differ);
    }

    /** An event is stamped at the true time of 100,000, and saved 25 s later by a clock that shows 925,000. */
    @ParameterizedTest
    @CsvSource({"150000, 100000", "950000, 900000"})
    void aRestoreTakesBackAFastClocksErrorOnlyWhileItsTimeHasNotCome(long restoredMillis, long birthMillis) {
        List<Birth> births = Birth.of(List.of(new AgeMark(0, 125_000, 0)), 925_000, 925_000);
        SavedStream saved = SavedStream.of(StreamName.of("s"), 1, StreamRecord.NONE)
                .withEvents(0, List.of(), births)
                .withBirthsEarlierBy(BackupClocks.of(925_000, 125_000).errorSeenAt(restoredMillis));

        assertThat(Birth.millisOf(saved.births(), 0, 100_000)).isEqualTo(birthMillis);
    }
}
