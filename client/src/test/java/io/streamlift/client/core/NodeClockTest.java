package io.streamlift.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodeClockTest {
    private final NodeClock clock = new NodeClock();

    @Test
    void aDeadlineIsCountedFromTheBestReadingAndAllowsForDrift() {
        clock.start(500);
        clock.heard(1_300, 1_500);
        clock.heard(2_300, 7_500);

        assertThat(clock.deadlineAt(8_500).nodeMillis()).isEqualTo(1_300 + 7_000 - 7);
    }

    @Test
    void aClockThatHasStoodStillIsFollowed() {
        clock.start(0);
        clock.heard(1_000, 600_000);

        assertThat(clock.deadlineAt(600_000).nodeMillis()).isEqualTo(11_000);
    }
}
