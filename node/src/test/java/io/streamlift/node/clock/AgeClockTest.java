package io.streamlift.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AgeClockTest {
    private static final long START = 5_000;
    private static final int PEER = 2;

    private long ownMillis = -77_000;
    private long theirMillis = 123_000;
    private int theirBoot = 1;
    private final AgeClock clock = new AgeClock(() -> ownMillis * 1_000_000, new ClockHistory(0, START, List.of()));

    @Test
    void countsWhatTwoTimersHaveCounted() {
        beat(100, 500, 500, PEER);

        assertThat(clock.judged()).isEqualTo(START + 50_000);
    }

    @Test
    void believesItsOwnTimerForOneSecondAndCatchesUpOnceThatIsConfirmed() {
        beat(1, 60_000, 60_000, PEER);
        assertThat(clock.judged()).isEqualTo(START + AgeClock.UNCONFIRMED_MILLIS);
        assertThat(clock.now()).isEqualTo(START + 60_000);

        beat(1, 0, 0, PEER);

        assertThat(clock.judged()).isEqualTo(START + 60_000);
    }

    @Test
    void aFastTimerGainsAtMostASecondAndReportsNoneOfIt() {
        beat(100, 500, 50, PEER);

        assertThat(clock.now()).isBetween(START + 5_000, START + 6_000);
        assertThat(clock.report(1, 0, true).countMillis()).isLessThanOrEqualTo(START + 5_000);
    }

    @Test
    void aFastPeerAddsNothing() {
        beat(100, 500, 5_000, PEER);

        assertThat(clock.judged()).isEqualTo(START + 50_000);
    }

    @Test
    void theTimerOfAPeersNextBootIsNotComparedWithItsLast() {
        beat(1, 60_000, 1_000_000, PEER);
        theirBoot++;

        beat(1, 0, 0, PEER);

        assertThat(clock.judged()).isEqualTo(START + AgeClock.UNCONFIRMED_MILLIS);
    }

    @Test
    void theRegistryCountsOnlyWhileNoPeerAnswers() {
        beat(10, 250, 250, PEER, AgeClock.REGISTRY);
        long before = clock.judged();
        for (int i = 0; i < 100; i++) {
            // The registry shares this machine, whose timer runs ten times too fast.
            beat(1, 250, 25, PEER);
            clock.answered(AgeClock.REGISTRY, theirBoot, ownMillis + 200_000, ownMillis);
        }
        assertThat(clock.judged() - before).isBetween(2_000L, 3_500L);

        theirMillis = ownMillis + 200_000;
        beat(100, 500, 500, AgeClock.REGISTRY);

        assertThat(clock.judged() - before).isBetween(52_000L, 53_500L);
    }

    @Test
    void aSuspensionIsFoundAndNotCounted() {
        beat(4, 500, 500, PEER);
        assertThat(clock.wasFoundBehindSince(ownMillis - 2_000)).isFalse();

        beat(1, 0, 60_000, PEER);
        beat(1, 0, 0, PEER);

        assertThat(clock.wasFoundBehindSince(ownMillis)).isTrue();
        assertThat(clock.judged()).isEqualTo(START + 2_000);
    }

    private void beat(int times, long ownStepMillis, long theirStepMillis, int... sources) {
        for (int i = 0; i < times; i++) {
            clock.checkpoint();
            for (int source : sources) {
                clock.answered(source, theirBoot, theirMillis, ownMillis);
            }
            ownMillis += ownStepMillis;
            theirMillis += theirStepMillis;
        }
    }
}
