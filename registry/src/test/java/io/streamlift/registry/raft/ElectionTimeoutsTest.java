package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;

/** Plays Ratis's timer, which sleeps, and stands if it has heard nothing for as long as it slept. */
class ElectionTimeoutsTest {
    private static final int BEAT_MILLIS = 125;

    private record Configured(
            TimeDuration minRpcTimeout,
            TimeDuration maxRpcTimeout,
            TimeDuration rpcSleepTime,
            TimeDuration rpcSlownessTimeout)
            implements DivisionProperties {}

    private long nowMillis;

    @Test
    void aDeadLeaderIsNoticedAfterOneTimeoutWheneverItDies() {
        for (int lastBeat = 0; lastBeat < 500; lastBeat++) {
            assertThat(silenceUntilElection(1, BEAT_MILLIS, (long) lastBeat * BEAT_MILLIS))
                    .isBetween(500L, 1_150L);
        }
    }

    @Test
    void timeoutsThatWereBackedOffDoNotDelayAFailoverOnceTheLeaderIsHeardSteadily() {
        assertThat(silenceUntilElection(16, BEAT_MILLIS, 18_000)).isBetween(500L, 1_150L);
    }

    @Test
    void theyStillApplyToALeaderThatIsHeardInFits() {
        assertThat(silenceUntilElection(16, 3_000, 60_000)).isGreaterThanOrEqualTo(8_000);
    }

    @Test
    void theyApplyAgainIfTheUsualOnesElectNobody() {
        ElectionTimeouts timeouts = timeouts(16);
        for (; nowMillis < 20_000; nowMillis += BEAT_MILLIS) {
            timeouts.heardLeader();
        }
        assertThat(timeouts.minRpcTimeoutMs()).isEqualTo(500);

        nowMillis += 3_000;

        assertThat(timeouts.minRpcTimeoutMs()).isEqualTo(8_000);
    }

    private long silenceUntilElection(int slowness, int beatMillis, long diesMillis) {
        nowMillis = 0;
        ElectionTimeouts timeouts = timeouts(slowness);
        long heardMillis = 0;
        while (true) {
            int sleepMillis = timeouts.nextSleepMillis();
            for (int slept = 0; slept < sleepMillis; slept++) {
                if (++nowMillis <= diesMillis && nowMillis % beatMillis == 0) {
                    timeouts.heardLeader();
                    heardMillis = nowMillis;
                }
            }
            if (nowMillis - heardMillis >= sleepMillis) {
                assertThat(nowMillis).as("no election while the leader lives").isGreaterThan(diesMillis);
                return nowMillis - heardMillis;
            }
        }
    }

    private ElectionTimeouts timeouts(int slowness) {
        TimeDuration least = TimeDuration.valueOf(500L * slowness, TimeUnit.MILLISECONDS);
        return new ElectionTimeouts(new Configured(least, least.multiply(2), least, least), () -> nowMillis);
    }
}
