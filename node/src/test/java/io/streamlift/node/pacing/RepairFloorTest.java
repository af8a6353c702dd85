package io.streamlift.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.streamlift.protocol.registry.Fitness;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairFloorTest {
    private static final int STEP_MILLIS = 8;
    private static final int HEARTBEAT_MILLIS = 496;
    private static final long FLOOR_BYTES = 40 << 20;

    private final RepairFloor floor = new RepairFloor();

    /** The busiest sender has 92,000 of a node's 790,000 replicas. */
    @ParameterizedTest
    @CsvSource({"92000,2000,31,38", "92000,9000,31,38", "8000,2000,9,11", "400000,2000,115,130"})
    void itEndsALargeRepairByTheDeadlineAndHurriesNoOtherBeyondItsBounds(
            int streams, int bytesEach, int leastSeconds, int mostSeconds) {
        assertThat(secondsToRepair(streams, bytesEach)).isBetween(leastSeconds, mostSeconds);
    }

    @ParameterizedTest
    @CsvSource({"92000,100000", "92000,1000000"})
    void bytesGetNoMoreForIt(int streams, int bytesEach) {
        assertThat(secondsToRepair(streams, bytesEach))
                .isGreaterThanOrEqualTo((int) ((long) streams * bytesEach / FLOOR_BYTES));
    }

    @Test
    void aRepairThatHasFallenBehindIsNotHurried() {
        floor.expect(30_000, 0);
        int atFirst = startsInASecond();

        floor.expect(29_000, 60_000);

        assertThat(startsInASecond()).isBetween(atFirst, atFirst * 5 / 4);
    }

    @Test
    void itEasesOnlyOnANodeThatIsLateItself() {
        floor.expect(92_000, 0);
        int usual = startsInASecond();

        floor.easeFor(Fitness.FIT, 4);
        assertThat(startsInASecond()).isCloseTo(usual, withinPercentage(3));
        floor.easeFor(Fitness.BUSY, 4);
        assertThat(startsInASecond()).isCloseTo(usual / 4, withinPercentage(3));
        floor.easeFor(Fitness.SLOW, 1);
        assertThat(startsInASecond()).isBetween(800, 900);
    }

    private int startsInASecond() {
        int starts = 0;
        for (int millis = 0; millis < 1_000; millis += STEP_MILLIS) {
            floor.refill(STEP_MILLIS * 1_000_000L);
            for (; floor.isOpen(); starts++) {
                floor.spend(Cost.START);
            }
        }
        return starts;
    }

    private int secondsToRepair(int streams, int bytesEach) {
        int millis = 0;
        for (int left = streams; left > 0; millis += STEP_MILLIS) {
            if (millis % HEARTBEAT_MILLIS == 0) {
                floor.expect(left, millis);
            }
            floor.refill(STEP_MILLIS * 1_000_000L);
            for (; left > 0 && floor.isOpen(); left--) {
                floor.spend(Cost.START);
                floor.spend(Cost.ofCopy(bytesEach));
            }
        }
        return millis / 1_000;
    }
}
