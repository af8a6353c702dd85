package io.streamlift.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.FirstReleaseEnd;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeDoubtsTest {
    private static final long ORIGIN = 1_000_000_000;
    private static final long HOUR = 3_600_000;
    private static final Retention DAY = new Retention(0, 24 * HOUR, Retention.UNLIMITED, false);

    private long timerMillis;
    private final AgeClock clock =
            new AgeClock(() -> timerMillis * 1_000_000, () -> timerMillis, new ClockHistory(ORIGIN, ORIGIN, List.of()));

    @Test
    void onlyEventsThatWereDueBeforeTheOldNodesStoppedAreInDoubt() {
        UpgradeDoubts doubts =
                new UpgradeDoubts(clock, new FirstReleaseEnd(ORIGIN + HOUR, 0), true, () -> ORIGIN + HOUR);

        assertThat(doubts.mayHaveHidden(DAY, ORIGIN - 23 * HOUR - 1)).isTrue();
        assertThat(doubts.mayHaveHidden(DAY, ORIGIN - 23 * HOUR + 1)).isFalse();
        assertThat(doubts.mayHaveHidden(Retention.EVERYTHING, 1)).isFalse();
    }

    @Test
    void aRegistryWhoseClockWasFarAheadPutsNoYoungEventInDoubt() {
        UpgradeDoubts doubts =
                new UpgradeDoubts(clock, new FirstReleaseEnd(ORIGIN + 900 * HOUR, 0), true, () -> ORIGIN + HOUR);

        doubts.comparedWithRegistry(0);

        assertThat(doubts.mayHaveHidden(DAY, ORIGIN - 22 * HOUR)).isFalse();
    }

    @Test
    void aClockThatIsSlowByLessThanTheOutageEndsNoDoubt() {
        for (long skew : List.of(-HOUR / 2, HOUR / 2)) {
            long registry = ORIGIN + HOUR - Math.max(0, skew);
            UpgradeDoubts doubts =
                    new UpgradeDoubts(clock, new FirstReleaseEnd(registry, 0), true, () -> registry + skew);
            assertThat(doubts.mayHaveHidden(DAY, ORIGIN - 23 * HOUR - 1)).isTrue();

            doubts.comparedWithRegistry(skew);

            assertThat(doubts.mayHaveHidden(DAY, ORIGIN - 23 * HOUR - 1)).isTrue();
            assertThat(doubts.mayHaveHidden(DAY, ORIGIN - 23 * HOUR + 1)).isFalse();
        }
    }

    @Test
    void aFastNodeHasNoMoreDoubtsAfterAStopInTheRightOrder() {
        UpgradeDoubts doubts =
                new UpgradeDoubts(clock, new FirstReleaseEnd(ORIGIN + 2_000, 0), true, () -> ORIGIN + 900 * HOUR);
        doubts.comparedWithRegistry(899 * HOUR);

        assertThat(doubts.mayHaveHidden(DAY, ORIGIN - 23 * HOUR)).isFalse();
    }

    @Test
    void aSlowClockEndsNoDoubt() {
        for (long registry : List.of(ORIGIN + HOUR, ORIGIN - HOUR)) {
            for (long own : List.of(ORIGIN + HOUR, ORIGIN - HOUR)) {
                UpgradeDoubts doubts = new UpgradeDoubts(clock, new FirstReleaseEnd(registry, 0), true, () -> own);
                doubts.comparedWithRegistry(own - registry);

                assertThat(doubts.mayHaveHidden(DAY, ORIGIN - 23 * HOUR - 1)).isTrue();
            }
        }
    }

    @Test
    void aHoldIsContinuedForTheFirstReleasesRecoveriesAndThenEnds() {
        UpgradeDoubts doubts = new UpgradeDoubts(clock, new FirstReleaseEnd(0, 500), true, () -> ORIGIN);
        ForcedRecovery old = new ForcedRecovery(2, 7);

        assertThat(doubts.mayHoldAppends(old)).isTrue();
        assertThat(doubts.mayHoldAppends(old.withCuts(5, 5))).isFalse();
        assertThat(doubts.mayHoldAppends(ForcedRecovery.NONE)).isFalse();
        timerMillis = 500;
        assertThat(doubts.mayHoldAppends(old)).isFalse();
    }
}
