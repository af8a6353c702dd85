package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StuckLeaderDetectorTest {
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final StuckLeaderDetector detector = new StuckLeaderDetector();
    private long nowMillis;

    @Test
    void eachTermThatGetsNothingDoneIsGivenTwiceAsLong() {
        assertThat(secondsUntilStuck(1)).isEqualTo(10);
        assertThat(secondsUntilStuck(2)).isEqualTo(20);
        assertThat(secondsUntilStuck(3)).isEqualTo(40);
    }

    @Test
    void aLeaderThatTakesAStepEveryNineSecondsStays() {
        for (int look = 0; look < 6_000; look++) {
            assertThat(look(1, look / 90, 100)).isFalse();
        }
    }

    @Test
    void aWaitForADiskDoesNotCount() {
        for (int look = 0; look < 6_000; look++) {
            detector.sawWork();
            assertThat(look(1, 0, 100)).isFalse();
        }
    }

    @Test
    void aPauseOfTheProcessDoesNotCount() {
        assertThat(look(1, 0, 100)).isFalse();
        assertThat(look(1, 0, 600_000)).isFalse();
    }

    private long secondsUntilStuck(long term) {
        long beganMillis = nowMillis;
        while (!detector.isStuck(term)) {
            var _ = look(term, 0, 100);
        }
        return (nowMillis - beganMillis) / 1000;
    }

    private boolean look(long term, long index, long afterMillis) {
        nowMillis += afterMillis;
        return detector.look(term, new long[] {index}, TimeUnit.MILLISECONDS.toNanos(nowMillis), TIMEOUT_NANOS);
    }
}
