package io.streamlift.workload.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class TallyTest {
    private static final long MILLI = 1_000_000;

    @Test
    void aRunnerThatLaggedCountsInAllFiguresButThoseOfTheRunnersThatKeptUp() {
        Tally both = runner(1, 8, 2).add(runner(30, 60, 4));

        assertThat(both.all().appends().millisAt(0.99)).isCloseTo(60, withinPercentage(1));
        assertThat(both.keptUp().appends().millisAt(0.99)).isCloseTo(8, withinPercentage(1));
        assertThat(both.appendP99InBareTrips()).isCloseTo(15, withinPercentage(2));
    }

    private static Tally runner(long lagMillis, long appendMillis, long tripMillis) {
        Tally tally = Tally.none();
        tally.all().record(Sample.LAG, lagMillis * MILLI);
        tally.all().record(Sample.APPEND, appendMillis * MILLI);
        Latencies trips = new Latencies();
        trips.record(tripMillis * MILLI);
        return tally.finish(trips);
    }
}
