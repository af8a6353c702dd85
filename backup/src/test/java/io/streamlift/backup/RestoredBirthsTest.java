package io.streamlift.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.backup.format.Birth;
import io.streamlift.protocol.stream.AgeMark;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RestoredBirthsTest {
    private static final long HOUR = 3_600_000;
    private static final long NOW = 1_000 * HOUR;

    @Test
    void aBackupMadeWhileEveryClockIsSlowMakesNoEventOlder() {
        long slowNow = NOW - 48 * HOUR;
        List<Birth> measured =
                Birth.of(List.of(new AgeMark(0, NOW, HOUR), new AgeMark(1, slowNow, 0)), slowNow, slowNow);

        assertThat(new RestoredBirths(measured, NOW).next(0, eventsAt(NOW - 2 * HOUR, slowNow - HOUR)))
                .isEqualTo(ImportedBirths.NONE);
    }

    @Test
    void eventsThatASlowClockStampedKeepTheirMeasuredAges() {
        List<Birth> measured = Birth.of(List.of(new AgeMark(0, NOW - 48 * HOUR, 0)), NOW, NOW);
        EventBlock events = eventsAt(NOW - 50 * HOUR, NOW - 49 * HOUR);

        ImportedBirths births = new RestoredBirths(measured, NOW).next(0, events);

        assertThat(births.millis()).containsExactly(NOW - 2 * HOUR, NOW - HOUR);
    }

    @Test
    void anUndatedEventNeverGoesByItsOwnTime() {
        EventBlock events = eventsAt(1, NOW - HOUR, 2);
        events.flagUndated(0);
        events.flagUndated(2 * events.after(0));

        assertThat(new RestoredBirths(List.of(), NOW).next(0, events).millis())
                .containsExactly(NOW, NOW - HOUR, NOW - HOUR);
    }

    private static EventBlock eventsAt(long... times) {
        return EventBlock.concat(LongStream.of(times)
                .mapToObj(time ->
                        EventBlock.timed(new Event(new UUID(1, time), "", new byte[0], new byte[0], false), time))
                .toList());
    }
}
