package io.streamlift.backup.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Timeline;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RateControllerTest {
    private static final double MIB = 1 << 20;

    private final RateController controller =
            new RateController(4, List.of(second(3_000), second(4_000), second(90_000)));

    @Test
    void theRateSettlesNearTheMostThatAppendsDoNotNotice() {
        double copied = 0;
        int slowSeconds = 0;
        for (int i = 0; i < 200; i++) {
            boolean slow = controller.rate() > 100 * MIB;
            copied += controller.rate();
            slowSeconds += slow ? 1 : 0;
            controller.observe(second(slow ? 8_000 : 4_500), controller.rate());
        }

        assertThat(copied / 200).isBetween(60 * MIB, 100 * MIB);
        assertThat(slowSeconds).isLessThan(60);
    }

    @Test
    void latencyThatItDoesNotCauseHoldsItBackOnlyForAWhile() {
        IntStream.range(0, 5).forEach(_ -> controller.observe(second(20_000), controller.rate()));
        assertThat(controller.rate()).isEqualTo(4 * MIB);

        IntStream.range(0, 25).forEach(_ -> controller.observe(second(20_000), controller.rate()));
        assertThat(controller.rate()).isGreaterThan(40 * MIB);
    }

    @Test
    void latencyThatSwingsByItselfDoesNotKeepItAtTheFloor() {
        Random random = new Random(1);
        double copied = 0;
        for (int i = 0; i < 300; i++) {
            double used = Math.min(controller.rate(), 100 * MIB);
            copied += used;
            controller.observe(second(random.nextInt(10_000, 60_000)), used);
        }

        assertThat(copied / 300).isGreaterThan(50 * MIB);
    }

    @Test
    void anIdleClusterHasNoLimitUntilItsAppendsAreSlow() {
        RateController idle = new RateController(4, List.of(new Timeline.Point(0, 0, 0, 0, 0, List.of())));
        assertThat(idle.rate()).isInfinite();

        idle.observe(second(20_000), 500 * MIB);

        assertThat(idle.rate()).isLessThan(500 * MIB);
    }

    private static Timeline.Point second(int p99Micros) {
        return new Timeline.Point(0, 1_000, 0, 0, p99Micros, List.of());
    }
}
