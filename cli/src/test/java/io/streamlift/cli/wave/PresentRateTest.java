package io.streamlift.cli.wave;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PresentRateTest {
    private static final long SECOND = 1_000_000_000;

    private final PresentRate rate = new PresentRate();

    @Test
    void theLastStreamsGoAtTheRateOfTheirRepairHoweverFastTheWaveMovedTheRest() {
        var _ = rate.after(new PresentRate.Sample(600 * SECOND, 33_000_000, 32_940_000, true));

        assertThat(rate.after(new PresentRate.Sample(601 * SECOND, 33_000_000, 32_940_400, true)))
                .isEqualTo(400);
    }

    @Test
    void streamsThatTheCountFindsAtTheGoalAreNoProgress() {
        var _ = rate.after(new PresentRate.Sample(0, 0, 0, false));

        assertThat(rate.after(new PresentRate.Sample(SECOND, 700, 5_000_000, true)))
                .isEqualTo(700);
    }
}
