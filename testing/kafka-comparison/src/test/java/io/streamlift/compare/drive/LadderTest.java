package io.streamlift.compare.drive;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

class LadderTest {
    @Test
    void oneUnluckyStepDoesNotEndTheClimb() {
        DoubleUnaryOperator p99 = rate -> rate == 50_000 || rate > 225_000 ? 80 : 10;
        assertThat(best(p99, p99)).contains(225_000L);
    }

    @Test
    void norDoSeveralNarrowMisses() {
        DoubleUnaryOperator p99 = rate -> rate == 350_000 ? 48 : 53;

        assertThat(best(p99, p99)).contains(350_000L);
    }

    @Test
    void aRateCountsOnlyIfItCanBeHeld() {
        assertThat(best(rate -> rate > 350_000 ? 900 : 10, rate -> rate > 150_000 ? 60 : 10))
                .contains(150_000L);
    }

    @Test
    void aStoreThatMissesTheFirstRateIsTriedAtLowerOnes() {
        DoubleUnaryOperator p99 = rate -> rate > 2_500 ? 2000 : 40;
        assertThat(best(p99, p99)).contains(2_500L);
        assertThat(best(_ -> 51, _ -> 51)).isEmpty();
    }

    private static Optional<Long> best(DoubleUnaryOperator stepP99, DoubleUnaryOperator holdP99) {
        return new Ladder(Double.POSITIVE_INFINITY)
                .climb(stretch(20_000, stepP99), rate -> stretch(rate, stepP99), rate -> stretch(rate, holdP99))
                .map(Stretch::offeredPerSecond);
    }

    private static Stretch stretch(double rate, DoubleUnaryOperator p99) {
        BigDecimal millis = BigDecimal.valueOf(p99.applyAsDouble(rate));
        return new Stretch("any", (long) rate, 1, 1, 0, millis, millis, millis, millis, millis, 1, 1);
    }
}
