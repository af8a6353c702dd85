package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FreshnessTest {
    private static final long SECOND = 1_000_000_000;

    @Test
    void aHeartbeatFromBeforeAnOutageIsNotRecentThoughTheClockHasHardlyMoved() {
        Freshness freshness = new Freshness();
        for (int second = 0; second <= 10; second++) {
            freshness.observe(second * SECOND, second * 1_000L);
        }
        assertThat(freshness.isRecent(10 * SECOND, 5_000)).isTrue();

        freshness.observe(29 * SECOND, 10_000);
        freshness.observe(30 * SECOND, 10_500);
        assertThat(freshness.isRecent(30 * SECOND, 10_000)).isFalse();
        assertThat(freshness.isRecent(30 * SECOND, 10_500)).isTrue();
    }
}
