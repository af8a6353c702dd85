package io.streamlift.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.streamlift.node.stats.Stats;
import io.streamlift.node.stats.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds a pace with made-up waits. The shard always uses all that it is allowed. */
class RateControllerTest {
    private static final long TICK_MILLIS = 50;
    private static final int FLUSHES_PER_TICK = 20;
    private static final double MIB = 1 << 20;

    /** More than the shard could use. */
    private static final double MOST = 200 * MIB;

    private final Stats stats = new Stats();
    private final RateController pace = new RateController(stats);
    private final SplittableRandom random = new SplittableRandom(7);
    private Timing timing = Timing.JOURNAL_FLUSH;
    private int waitsPerTick = FLUSHES_PER_TICK;
    private boolean storageIsBehind;

    @Test
    void noiseThatTheWorkDoesNotCauseLeavesItOffTheFloor() {
        DoubleUnaryOperator noise = _ -> 2 * Math.exp(0.8 * random.nextGaussian());
        run(60, false, noise);

        assertThat(run(120, true, noise)).filteredOn(rate -> rate < 8 * MIB).hasSizeLessThan(120);
    }

    @Test
    void aMachineThatHasBecomeSlowerForAnotherReasonIsLearnt() {
        run(60, false, _ -> 4 + random.nextDouble());
        DoubleUnaryOperator slower = _ -> 7 + 2 * random.nextDouble();
        run(40, true, slower);

        assertThat(run(30, true, slower)).allMatch(rate -> rate > 8 * MIB);
    }

    @ParameterizedTest
    @EnumSource(names = {"APPEND_DURATION", "JOURNAL_FLUSH", "LOOP_DELAY"})
    void itSettlesWhereTheWorkBeginsToDelayAppendsAndDoesNotCreepUp(Timing delayed) {
        timing = delayed;
        DoubleUnaryOperator loaded = rate -> 2 + random.nextDouble() + rate / (10 * MIB);
        run(60, false, loaded);
        run(20, true, loaded);

        assertThat(run(600, true, loaded)).allMatch(rate -> rate > 10 * MIB && rate < 35 * MIB);
    }

    @Test
    void theDelaysOfColdCodeAreNotTakenForTheMachinesOwn() {
        DoubleUnaryOperator loaded = rate -> 2 + random.nextDouble() + rate / (10 * MIB);
        run(60, false, loaded);

        assertThat(run(6, true, _ -> 20 + random.nextDouble())).allMatch(rate -> rate == RateController.FLOOR);
        assertThat(run(120, true, loaded)).allMatch(rate -> rate < 35 * MIB);
    }

    @Test
    void storageThatFallsBehindLowersItBeforeAnyAppendIsLate() {
        run(60, false, _ -> 1);
        assertThat(run(20, true, _ -> 1).getLast()).isGreaterThan(50 * MIB);

        storageIsBehind = true;

        assertThat(run(10, true, _ -> 1).getLast()).isEqualTo(RateController.FLOOR);
    }

    @Test
    void whatSomeSendersLeaveOfTheFloorForRepairsGoesToTheOthers() {
        for (int tick = 0; tick < 200; tick++) {
            IntStream.range(0, 2).forEach(node -> pace.received(node, pace.repairRate() * TICK_MILLIS / 1e3));
            IntStream.range(2, 10).forEach(node -> pace.received(node, MIB * TICK_MILLIS / 1e3));
            pace.tick(TICK_MILLIS, 0, false);
        }

        assertThat(2 * pace.repairRate() + 8 * MIB).isCloseTo(Inflows.REPAIR_FLOOR, withinPercentage(5));
    }

    @Test
    void manySendersShareTheFloor() {
        sendToAStrainedShard(64, 200);

        assertThat(64 * pace.rate()).isCloseTo(Inflows.WAVE_FLOOR, withinPercentage(10));
    }

    @Test
    void sixteenSendersShareTheFloorWithinASecondAndAHalf() {
        sendToAStrainedShard(16, 30);

        assertThat(16 * pace.rate()).isCloseTo(Inflows.WAVE_FLOOR, withinPercentage(10));
    }

    /** Each sender sends all that it is granted. */
    private void sendToAStrainedShard(int senders, int ticks) {
        for (int tick = 0; tick < ticks; tick++) {
            IntStream.range(0, senders).forEach(node -> pace.received(node, pace.rate() * TICK_MILLIS / 1e3));
            pace.observeAppend();
            stats.record(Timing.JOURNAL_FLUSH, 500_000_000);
            pace.tick(TICK_MILLIS, 0, false);
        }
    }

    @Test
    void aStallEveryTwoSecondsDoesNotHoldItBack() {
        run(60, false, _ -> 2);

        for (int stall = 0; stall < 10; stall++) {
            run(2, true, _ -> 2);
            IntStream.range(0, 100).forEach(_ -> stats.record(timing, 200_000_000));
        }

        assertThat(pace.rate()).isGreaterThan(100 * MIB);
    }

    @Test
    void withNoHarmItRisesTenfoldInFiveSeconds() {
        run(60, false, _ -> 2);

        assertThat(run(5, true, _ -> 2).getLast()).isGreaterThan(10 * RateController.FLOOR);
    }

    @Test
    void itSpendsTheMarginOnlyToReachItsAim() {
        DoubleUnaryOperator loaded = rate -> 2 + random.nextDouble() + rate / (10 * MIB);
        pace.setAim(2 * 8 * MIB);
        run(60, false, loaded);
        run(20, true, loaded);

        assertThat(run(120, true, loaded)).allMatch(rate -> rate >= 8 * MIB && rate < 10 * MIB);
    }

    @Test
    void itsOwnAimDoesNotLimitWhatItGrants() {
        pace.setAim(2 * 4 * MIB);
        run(60, false, _ -> 2);

        for (int tick = 0; tick < 200; tick++) {
            pace.received(1, pace.rate() * TICK_MILLIS / 1e3);
            pace.observeAppend();
            IntStream.range(0, FLUSHES_PER_TICK).forEach(_ -> stats.record(timing, 3_000_000));
            pace.tick(TICK_MILLIS, 0, false);
        }

        assertThat(pace.rate()).isGreaterThan(40 * MIB);
        assertThat(pace.ownRate()).isEqualTo(2 * 4 * MIB);
    }

    @Test
    void itPassesItsAimIfNobodyNotices() {
        pace.setAim(2 * 8 * MIB);
        run(60, false, _ -> 2);

        assertThat(run(10, true, _ -> 2).getLast()).isGreaterThan(80 * MIB);
    }

    @Test
    void itFallsShortOfAnAimThatWouldBreakTheLimit() {
        DoubleUnaryOperator loaded = rate -> 2 + random.nextDouble() + rate / (10 * MIB);
        pace.setAim(2 * 100 * MIB);
        run(60, false, loaded);

        assertThat(run(120, true, loaded)).allMatch(rate -> rate < 35 * MIB);
    }

    @Test
    void underLoadItDoesNotPassItsAim() {
        timing = Timing.APPEND_DURATION;
        waitsPerTick = 80;
        pace.setAim(2 * 8 * MIB);
        run(60, false, _ -> 2);

        assertThat(run(30, true, _ -> 2)).allMatch(rate -> rate <= 8 * MIB).endsWith(8 * MIB);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stallsThatComeAtAnyPaceDoNotHoldItBelowItsAim(boolean beganBeforeTheWave) {
        aimAt(12 * MIB);
        run(60, false, beganBeforeTheWave ? noisyHost() : _ -> 2);

        assertThat(run(120, true, noisyHost()))
                .filteredOn(rate -> rate < 12 * MIB)
                .hasSizeLessThan(beganBeforeTheWave ? 100 : 600);
    }

    @Test
    void stallsThatItsWorkCausesHoldItBackOnANoisyHostToo() {
        aimAt(12 * MIB);
        DoubleUnaryOperator stalls =
                rate -> random.nextDouble() < 0.02 ? 20 : rate > 8 * MIB && random.nextDouble() < 0.2 ? 60 : 2;
        run(60, false, stalls);
        run(10, true, stalls);

        assertThat(run(300, true, stalls)).allMatch(rate -> rate < 10 * MIB);
    }

    @Test
    void stallsThatItsWorkCausesHoldItBackHoweverOftenTheHostStalls() {
        aimAt(12 * MIB);
        DoubleUnaryOperator stalls =
                rate -> random.nextDouble() < 0.08 ? 20 : rate > 8 * MIB && random.nextDouble() < 0.5 ? 400 : 2;
        run(60, false, stalls);
        run(10, true, stalls);

        assertThat(run(120, true, stalls)).allMatch(rate -> rate < 10 * MIB);
    }

    @Test
    void aHostWhoseStallsAreShortDoesNotHoldItBelowItsAim() {
        timing = Timing.APPEND_DURATION;
        aimAt(12 * MIB);
        double[] longest = {8};
        DoubleUnaryOperator host = _ -> {
            longest[0] = random.nextInt(1_000) == 0 ? random.nextDouble(4, 12) : longest[0];
            return 2 + (random.nextDouble() < 0.2 ? random.nextDouble(longest[0]) : 0);
        };
        run(60, false, host);

        assertThat(run(120, true, host)).filteredOn(rate -> rate < 12 * MIB).hasSizeLessThan(240);
        assertThat(pace.hasWideMargin()).isTrue();
    }

    @Test
    void aQuietMachineHasNoWideMarginSoonAfterAColdStart() {
        timing = Timing.APPEND_DURATION;
        waitsPerTick = 80;
        run(8, false, _ -> 50 * random.nextDouble());
        run(26, false, _ -> 1 + 2.5 * random.nextDouble());

        assertThat(pace.hasWideMargin()).isFalse();
    }

    @Test
    void storageThatFallsBehindLowersItOnANoisyHostToo() {
        aimAt(12 * MIB);
        run(60, false, noisyHost());
        run(10, true, noisyHost());

        storageIsBehind = true;

        assertThat(run(20, true, noisyHost()).getLast()).isEqualTo(RateController.FLOOR);
    }

    @Test
    void aNoisyTargetGrantsItsSendersAtLeastThreeTimesItsFloor() {
        DoubleUnaryOperator host = noisyHost();
        run(60, false, host);

        for (int tick = 0; tick < 600; tick++) {
            IntStream.range(0, 64).forEach(node -> pace.received(node, pace.rate() * TICK_MILLIS / 1e3));
            pace.observeAppend();
            IntStream.range(0, waitsPerTick).forEach(_ -> stats.record(timing, (long) (1e6 * host.applyAsDouble(0))));
            pace.tick(TICK_MILLIS, 0, false);
            assertThat(tick < 20 || 64 * pace.rate() > 2.7 * Inflows.WAVE_FLOOR).isTrue();
        }
    }

    private void aimAt(double rate) {
        pace.setAim(2 * rate);
    }

    /** How many waits meet a stall, and how long it is, both change every few seconds. */
    private DoubleUnaryOperator noisyHost() {
        double[] spell = {0.1, 100};
        return _ -> {
            if (random.nextInt(1_000) == 0) {
                spell[0] = random.nextDouble(0.02, 0.3);
                spell[1] = random.nextDouble(30, 300);
            }
            return 2 + (random.nextDouble() < spell[0] ? random.nextDouble(spell[1]) : 0);
        };
    }

    /** Returns the rate after each tick. {@code flushMillis} is given the rate of work. */
    private List<Double> run(int seconds, boolean working, DoubleUnaryOperator flushMillis) {
        List<Double> rates = new ArrayList<>();
        for (long millis = 0; millis < seconds * 1_000L; millis += TICK_MILLIS) {
            double rate = working ? Math.min(MOST, pace.ownRate() / 2) : 0;
            pace.observeAppend();
            for (int flush = 0; flush < waitsPerTick; flush++) {
                stats.record(timing, (long) (1e6 * flushMillis.applyAsDouble(rate)));
            }
            pace.tick(TICK_MILLIS, 2 * rate * TICK_MILLIS / 1e3, storageIsBehind);
            rates.add(pace.ownRate() / 2);
        }
        return rates;
    }
}
