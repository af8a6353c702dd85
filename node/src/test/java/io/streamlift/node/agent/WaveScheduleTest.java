package io.streamlift.node.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Job;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One of 140 nodes, which is so strained that it keeps only the least pace. */
class WaveScheduleTest {
    /** What the pacer allows however little is left. */
    private static final double LEAST_STREAMS_PER_SECOND = 100;

    @Test
    void itsShareOfFiveMillionStreamsIsSpreadEvenlyOverFourMinutes() {
        assertThat(ratesBySecond(36_000)).hasSizeBetween(220, 240).allMatch(rate -> rate < 170);
    }

    @Test
    void itsShareOfThirtyEightMillionEndsWithinAQuarterOfAnHour() {
        assertThat(ratesBySecond(272_000)).hasSizeLessThan(840).allMatch(rate -> rate <= 350);
    }

    private static List<Double> ratesBySecond(long streams) {
        WaveSchedule schedule = new WaveSchedule();
        List<Double> rates = new ArrayList<>();
        for (long left = streams; left > 0; left -= Math.round(rates.getLast())) {
            Job wave = new Job(1, Job.Kind.WAVE, 0, true, left, 0);
            var outlook = schedule.outlook(List.of(wave), 1, rates.size() * 1_000L);
            rates.add(Math.max(LEAST_STREAMS_PER_SECOND, outlook.usual().streamsPerSecond()));
        }
        return rates;
    }
}
