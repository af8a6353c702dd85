package io.streamlift.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeadlineRateTest {
    private static final long WAVE_MILLIS = 225_000;

    private final DeadlineRate rate = new DeadlineRate();

    @Test
    void theLongStreamsThatGoFirstDoNotSetThePaceOfAllTheOthers() {
        rate.set(new WaveOutlook.Goal(160, WAVE_MILLIS));

        move(500, 300_000);

        assertThat(rate.cautiousRate(0)).isLessThan(1.5 * 160 * Pacer.START_COST);
    }

    @Test
    void aWaveOfNothingButLongStreamsStillEndsInTime() {
        int streamBytes = 1 << 20;
        int left = 2_000;
        double budget = 0;
        for (long millis = 0; millis < WAVE_MILLIS; millis += 100) {
            rate.set(new WaveOutlook.Goal(left * 1e3 / (double) (WAVE_MILLIS - millis), WAVE_MILLIS - millis));
            budget += Math.clamp(rate.cautiousRate(0), 4 << 20, 24 << 20) / 10;
            for (; left > 0 && budget > 0; left--) {
                move(1, streamBytes);
                budget -= Pacer.START_COST + streamBytes;
            }
        }

        assertThat(left).isZero();
    }

    private void move(int streams, int bytesEach) {
        for (int stream = 0; stream < streams; stream++) {
            rate.started();
            rate.spent(bytesEach);
        }
    }
}
