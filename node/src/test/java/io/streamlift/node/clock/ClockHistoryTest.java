package io.streamlift.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.log.Births;
import io.streamlift.protocol.registry.ClockReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClockHistoryTest {
    private static final long DAY = 1_800_000_000_000L;
    private static final long REPORTED = 10_000;

    @Test
    void aBootAddsTheLesserOfTwoMeasuresOfTheDowntime() {
        assertThat(resume(false, 60_000, 1_000_000, 1, 0).resumedMillis()).isEqualTo(REPORTED + 60_000);
        assertThat(resume(false, 1_000_000, 60_000, 1, 0).resumedMillis()).isEqualTo(REPORTED + 60_000);
        assertThat(resume(false, 60_000, -5_000, 1, 0).resumedMillis()).isEqualTo(REPORTED);
    }

    @Test
    void onlyEventsFromBeforeTheReportGetIt() {
        ClockHistory history = resume(false, 60_000, 60_000, 1, 0);

        assertThat(ageOf(history, born(REPORTED - 1, 1, 0))).isEqualTo(60_001);
        assertThat(ageOf(history, born(REPORTED + 1, 1, 0))).isZero();
        assertThat(ageOf(history, born(REPORTED - 5_000, 1, REPORTED + 1)))
                .as("copied here after the report")
                .isEqualTo(5_000);
        assertThat(ageOf(history, born(REPORTED + 20_000, 2, REPORTED + 60_000)))
                .as("born elsewhere during the downtime")
                .isEqualTo(40_000);
    }

    @Test
    void aLastReportCoversEveryEventUnlessAnotherBootHasFollowedIt() {
        assertThat(ageOf(resume(true, 60_000, 60_000, 1, 0), born(REPORTED + 1, 1, 0)))
                .isEqualTo(59_999);
        assertThat(ageOf(resume(true, 60_000, 60_000, 2, 0), born(REPORTED + 1, 2, 0)))
                .isZero();
    }

    @Test
    void aSavedReadingCountsOnlyIfItsBootHasReported() {
        assertThat(ageOf(resume(false, 60_000, 60_000, 1, REPORTED + 40_000), born(REPORTED + 1, 1, 0)))
                .isEqualTo(39_999);
        assertThat(resume(false, 0, 0, 2, REPORTED + 40_000).resumedMillis()).isEqualTo(REPORTED);
    }

    @Test
    void anEventOfTheFirstReleaseWasBornAtItsStampAndBeforeTheClockStarted() {
        ClockHistory history =
                ClockHistory.resume(new ClockReport.Aged(ClockReport.startingAt(DAY), 0), DAY + 5, 7, 6, 0);

        assertThat(history.resumedMillis()).isEqualTo(DAY);
        assertThat(history.birthOf(Births.NONE, 0, DAY - 9)).isEqualTo(DAY - 9);
        assertThat(history.birthOf(Births.NONE, 0, 2 * DAY)).isEqualTo(DAY);
    }

    /** In each boot the machine is suspended after its report, and stores an event just before it crashes. */
    @Test
    void manyCrashesKeepFewDowntimesAndMakeNoEventOlderThanItIs() {
        Random random = new Random(1);
        ClockHistory history = new ClockHistory(0, 0, List.of());
        List<Births> events = new ArrayList<>();
        List<Long> storedMillis = new ArrayList<>();
        long trueMillis = 0;
        for (int boot = 1; boot <= 100; boot++) {
            long count = history.resumedMillis() + 1_000;
            trueMillis += 1_000;
            var report = new ClockReport(boot, 0, count, trueMillis, false, history.downtimes());
            long suspended = random.nextInt(100_000);
            trueMillis += suspended;
            events.add(born(count, boot, 0));
            storedMillis.add(trueMillis);

            history = ClockHistory.resume(new ClockReport.Aged(report, suspended), trueMillis, boot + 1, boot, 0);

            for (int i = 0; i < events.size(); i++) {
                assertThat(ageOf(history, events.get(i))).isLessThanOrEqualTo(trueMillis - storedMillis.get(i));
            }
        }
        assertThat(history.downtimes()).hasSize(ClockHistory.MAX_DOWNTIMES);
    }

    private static ClockHistory resume(
            boolean last, long byRegistry, long byTimeOfDay, int lastBoot, long savedMillis) {
        var report = new ClockReport(1, 0, REPORTED, DAY, last, List.of());
        return ClockHistory.resume(
                new ClockReport.Aged(report, byRegistry), DAY + byTimeOfDay, lastBoot + 1, lastBoot, savedMillis);
    }

    private static Births born(long birthMillis, int boot, long copiedByMillis) {
        return new Births(List.of(new Births.Mark(0, birthMillis - DAY, birthMillis, boot, copiedByMillis)));
    }

    private static long ageOf(ClockHistory history, Births event) {
        return history.resumedMillis() - history.birthOf(event, 0, DAY);
    }
}
