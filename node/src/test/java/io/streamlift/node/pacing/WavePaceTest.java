package io.streamlift.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays one shard's share of a wave, which always uses all that it is allowed. */
class WavePaceTest {
    private static final long STEP_MILLIS = 100;
    private static final long USUAL_MILLIS = 225_000;
    private static final double MIB = 1 << 20;

    private static final double AIM_SECONDS = WavePace.AIM_MILLIS / 1e3;

    private final WavePace pace = new WavePace();
    private final ArrayDeque<Long> active = new ArrayDeque<>();
    private final ArrayDeque<Long> idle = new ArrayDeque<>();
    private final List<Double> ratesBySecond = new ArrayList<>();
    private double busyBytes;
    private long busyEndedMillis;
    private long stalledUntilMillis;
    private boolean quick;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void streamsOfVeryUnevenLengthsGoAtAnEvenPaceAndEndInTime(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        LongStream.rangeClosed(1, 1_800).forEach(rank -> active.add(15_000_000 / rank + 100_000));
        add(idle, 34_000, () -> (long) (2_000 * Math.exp(1.8 * random.nextGaussian())));

        assertThat(play(WavePace.Rates::aim)).isBetween(105_000L, 115_000L);

        double mean = ratesBySecond.stream().mapToDouble(rate -> rate).average().orElseThrow();
        assertThat(Collections.max(ratesBySecond)).isLessThan(1.3 * mean);
        assertThat(Collections.min(ratesBySecond.subList(0, 100))).isGreaterThan(0.65 * mean);
    }

    @Test
    void aRefundOfEarlierWorkLeavesThePaceAsItWas() {
        var goal = new WaveOutlook.Goal(1, USUAL_MILLIS);
        var nothingLong = new LongCopies.Left(0, 0, 0);
        pace.expect(new WaveOutlook(10, 0, goal, goal));
        WavePace.Rates before = pace.rates(nothingLong, false);

        pace.spent(-1_000 * MIB);

        assertThat(pace.rates(nothingLong, false)).isEqualTo(before);
    }

    @Test
    void theLongStreamsThatGoFirstDoNotSetThePaceOfAllTheOthers() {
        add(active, 500, () -> 300_000);
        add(idle, 36_000, () -> 0);

        play(WavePace.Rates::aim);

        assertThat(ratesBySecond)
                .allMatch(rate -> rate < 1.2 * (36_500.0 * Pacer.START_COST + 500 * 300_000) / AIM_SECONDS);
    }

    @Test
    void aHotStreamIsCopiedInTheFirstHalfAndInNoBurst() {
        add(idle, 36_000, () -> 16_000);
        busyBytes = 700 * MIB;

        long millis = play(WavePace.Rates::aim);

        assertThat(millis).isLessThan(115_000);
        assertThat(busyEndedMillis).isBetween(10_000L, millis / 2);
        assertThat(ratesBySecond)
                .allMatch(rate -> rate < 1.3 * (700 * MIB + 36_000.0 * (Pacer.START_COST + 16_000)) / AIM_SECONDS);
    }

    @Test
    void aNodeWithAWideMarginEndsInSeventySeconds() {
        add(idle, 36_000, () -> 16_000);
        quick = true;

        assertThat(play(WavePace.Rates::aim)).isBetween(60_000L, 70_000L);
    }

    @Test
    void lostTimeIsNotMadeUpInABurst() {
        add(idle, 36_000, () -> 16_000);
        stalledUntilMillis = 60_000;

        play(WavePace.Rates::aim);

        assertThat(ratesBySecond).allMatch(rate -> rate < 1.3 * 36_000 * (Pacer.START_COST + 16_000) / AIM_SECONDS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWaveOfNothingButLongStreamsStillEndsInTimeAtItsFloor(boolean areActive) {
        add(areActive ? active : idle, 2_000, () -> 1 << 20);

        assertThat(play(WavePace.Rates::floor)).isLessThanOrEqualTo(USUAL_MILLIS);
    }

    @Test
    void aWaveIsEasedIntoOnceHoweverManyJoinIt() {
        assertThat(easedShareAt(0)).isLessThan(0.1);
        assertThat(easedShareAt(4_000)).isEqualTo(0.25);
        assertThat(easedShareAt(0)).isEqualTo(0.25);
        assertThat(easedShareAt(4_000)).isEqualTo(1);

        pace.expect(WaveOutlook.NONE);

        assertThat(pace.easedShare()).isEqualTo(1);
        assertThat(easedShareAt(0)).isLessThan(0.1);
    }

    private double easedShareAt(long ageMillis) {
        var goal = new WaveOutlook.Goal(1, USUAL_MILLIS);
        pace.expect(new WaveOutlook(1_000, ageMillis, goal, new WaveOutlook.Goal(0, 0)));
        return pace.easedShare();
    }

    private static void add(ArrayDeque<Long> streams, int count, LongSupplier bytes) {
        LongStream.generate(bytes).limit(count).forEach(streams::add);
    }

    /** Returns how long the wave took. */
    private long play(ToDoubleFunction<WavePace.Rates> allowed) {
        active.forEach(pace.costs::addKnown);
        double budget = 0;
        long millis = 0;
        for (; !active.isEmpty() || !idle.isEmpty(); millis += STEP_MILLIS) {
            int left = active.size() + idle.size();
            long millisLeft = Math.max(STEP_MILLIS, USUAL_MILLIS - millis);
            var usual = new WaveOutlook.Goal(left * 1e3 / (double) millisLeft, millisLeft);
            pace.expect(new WaveOutlook(left, millis, usual, new WaveOutlook.Goal(0, 0)));
            WavePace.Rates rates = pace.rates(new LongCopies.Left(busyBytes, busyBytes, 0), quick);
            double rate = millis < stalledUntilMillis ? 0 : allowed.applyAsDouble(rates);
            if (millis % 1_000 == 0) {
                ratesBySecond.add(rate);
            }
            double work = rate * STEP_MILLIS / 1e3;
            double copied = Math.min(busyBytes, work * 4 / 5);
            busyBytes -= copied;
            busyEndedMillis = copied > 0 ? millis : busyEndedMillis;
            pace.spent(copied);
            budget += work - copied;
            while (budget > 0 && !(active.isEmpty() && idle.isEmpty())) {
                budget -= moveNext();
            }
        }
        return millis;
    }

    private double moveNext() {
        boolean isActive = !active.isEmpty();
        long bytes = (isActive ? active : idle).remove();
        if (isActive) {
            pace.costs.removeKnown(bytes);
        } else {
            pace.costs.sample(bytes, 1);
        }
        pace.spent((double) (Pacer.START_COST + bytes));
        return (double) (Pacer.START_COST + bytes);
    }
}
