package io.streamlift.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import org.junit.jupiter.api.Test;

class AdviceTest {
    private final TimerHost timer = new TimerHost();
    private final Stats stats = new Stats();
    private final Advice advice = new Advice(timer.host, stats);
    private double least = Double.NaN;
    private double rate;

    @Test
    void aFailureIsCountedAndToldToTheHostAndTheWorkGoesOnAfterItsReset() {
        for (int tick = 0; tick < 3; tick++) {
            advice.run(() -> rate = Math.clamp(rate, least, 10), () -> least = 1);
        }

        assertThat(rate).isOne();
        assertThat(stats.get(Stat.ADVICE_FAILURES)).isOne();
        assertThat(timer.failedAdvice).singleElement().isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aFigureThatCannotBeWorkedOutHasAStandIn() {
        assertThat(advice.get(() -> Math.clamp(rate, least, 10), 5.0)).isEqualTo(5);
    }
}
