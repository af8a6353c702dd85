package io.streamlift.protocol.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.AgeMark;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredReportTest {
    private static final UUID ID = new UUID(1, 1);
    private static final long MADE_MILLIS = 1_000_000;

    /** It was made at {@link #MADE_MILLIS} by the standby's clock, with a lag of 300 ms, on a machine whose clock is far off. */
    private static final Event REPORT = reportWith(MirrorReport.Evidence.NONE.at(MADE_MILLIS, 0));

    @ParameterizedTest
    @ValueSource(longs = {-600_000, 0, 600_000})
    void aReportThatWasHeldUpHidesNoLagWhateverTheReadersClockSays(long wrongByMillis) {
        StoredReport stored = read(REPORT, 3_000, 4_000, wrongByMillis);

        assertThat(stored.report().lagMillis()).isEqualTo(4_300);
        assertThat(stored.isRunning()).isTrue();
        assertThat(stored.isDoubtful()).isEqualTo(wrongByMillis != 0);
    }

    @Test
    void aSlowClockDoesNotReviveADeadMirror() {
        StoredReport stored = read(REPORT, 0, 40_000, -600_000);

        assertThat(stored.report().lagMillis()).isEqualTo(40_300);
        assertThat(stored.isRunning()).isFalse();
    }

    @Test
    void anOutageThatTheAgeClockHasMissedCountsOnceTheMirrorIsSeenToBeSilent() {
        assertThat(read(REPORT, 0, 1_000, 3_600_000).isDoubtful()).isTrue();
        assertThat(read(REPORT, 0, 10_000, 3_600_000).report().lagMillis()).isEqualTo(3_610_300);
    }

    @Test
    void aReportOfTheFourthReleaseIsAsOldAsItsEvent() {
        byte[] data = reportWith(MirrorReport.Evidence.NONE).data();
        int evidenceBytes = 4 * Long.BYTES + 5;
        Event old = new Event(ID, REPORT.type(), new byte[0], Arrays.copyOf(data, data.length - evidenceBytes), false);

        MirrorReport report = read(old, 1_000, 4_000, -600_000).report();

        assertThat(report.lagMillis()).isEqualTo(3_300);
        assertThat(report.evidence()).isEqualTo(MirrorReport.Evidence.NONE);
    }

    private static StoredReport read(Event event, long storedAfterMillis, long readAfterMillis, long wrongByMillis) {
        long nowMillis = MADE_MILLIS + readAfterMillis;
        return StoredReport.of(
                new StoredEvent(7, MADE_MILLIS + storedAfterMillis, event),
                List.of(new AgeMark(0, nowMillis, 0)),
                nowMillis + wrongByMillis);
    }

    private static Event reportWith(MirrorReport.Evidence evidence) {
        return new MirrorReport(ID, "", "g", 1, MirrorReport.Phase.FOLLOWING, 1, null, 5, 300, 0, List.of(), evidence)
                .toEvent(ID);
    }
}
