package io.streamlift.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import org.junit.jupiter.api.Test;

class WallClockTest {
    private long nanos;
    private long systemMillis = 1_800_000_000_000L;
    private final WallClock clock = new WallClock(() -> nanos, () -> systemMillis);

    @Test
    void aLeapOfTheSystemClockCannotMakeIdsExpireBeforeTwoMinutes() {
        long before = clock.millis();
        systemMillis += 3_600_000;
        pass(120);
        assertThat(clock.millis() - before).isBetween(120_000L, Limits.ID_MEMORY_MILLIS - 1);
    }

    @Test
    void itMeetsASystemClockThatWasSetBackWithoutGoingBackItself() {
        systemMillis -= 5000;
        for (int second = 0; second < 150; second++) {
            long before = clock.millis();
            pass(1);
            assertThat(clock.millis()).isGreaterThan(before);
        }
        assertThat(clock.millis() - systemMillis).isBetween(-1L, 1L);
    }

    private void pass(int seconds) {
        for (int i = 0; i < seconds; i++) {
            clock.steer();
            nanos += 1_000_000_000;
            systemMillis += 1000;
        }
    }
}
