package io.streamlift.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgeClockTest {
    private static final long START = 5_000;
    private static final int PEER = 2;
    private static final int REGISTRY = 0;

    /** A peer on this machine. */
    private static final int NEIGHBOUR = 3;

    private long ownMillis = -77_000;
    private long theirMillis = 123_000;
    private int theirBoot = 1;
    private long wallAheadMillis;
    private long registrysWallAheadMillis = ownMillis - theirMillis;
    private final AgeClock clock =
            new AgeClock(() -> ownMillis * 1_000_000, this::wallMillis, new ClockHistory(0, START, List.of()));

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
        beat(10, 250, 250, PEER, REGISTRY);
        long before = clock.judged();
        for (int i = 0; i < 100; i++) {
            // The registry shares this machine, whose timer runs ten times too fast.
            beat(1, 250, 25, PEER);
            clock.registryAnswered(ownMillis + 200_000, wallMillis(), ownMillis);
        }
        assertThat(clock.judged() - before).isBetween(2_000L, 3_500L);

        theirMillis = ownMillis + 200_000;
        beat(100, 500, 500, REGISTRY);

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

    @Test
    void aFastTimerThatEveryProcessSharesIsHeldToTheTimeOfDay() {
        for (int i = 0; i < 100; i++) {
            beat(1, 500, 500, NEIGHBOUR, REGISTRY);
            wallAheadMillis -= 250;
            registrysWallAheadMillis -= 250;
        }

        assertThat(clock.judged()).isBetween(START + 25_000, START + 26_000);
    }

    @Test
    void aTimeOfDayThatStepsEitherWayChangesNothing() {
        for (long step : new long[] {0, -3_600_000, 86_400_000, -86_400_000}) {
            wallAheadMillis += step;
            registrysWallAheadMillis += step;
            beat(25, 500, 500, NEIGHBOUR, REGISTRY);
        }

        assertThat(clock.judged()).isEqualTo(START + 50_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {PEER, REGISTRY})
    void norDoesOneThatStandsStillBesideAnotherMachine(int other) {
        for (int i = 0; i < 100; i++) {
            beat(1, 500, 500, NEIGHBOUR, other);
            wallAheadMillis -= 500;
        }

        assertThat(clock.judged()).isEqualTo(START + 50_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {PEER, REGISTRY})
    void aNeighbourWhoseClocksAreBothFastGivesWayToAnotherMachine(int other) {
        beat(100, 500, 250, NEIGHBOUR, other);

        assertThat(clock.confirmed()).isBetween(START + 24_500, START + 25_500);
    }

    private long wallMillis() {
        return ownMillis + wallAheadMillis;
    }

    private void beat(int times, long ownStepMillis, long theirStepMillis, int... sources) {
        for (int i = 0; i < times; i++) {
            clock.checkpoint();
            for (int source : sources) {
                if (source == REGISTRY) {
                    clock.registryAnswered(theirMillis, theirMillis + registrysWallAheadMillis, ownMillis);
                } else {
                    clock.peerAnswered(source, theirBoot, source == NEIGHBOUR ? ownMillis : theirMillis, ownMillis);
                }
            }
            ownMillis += ownStepMillis;
            theirMillis += theirStepMillis;
        }
    }
}
