package io.streamlift.compare.drive;

import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.DoubleFunction;

/**
 * Finds the highest rate at which a store keeps append p99 within the limit. Short steps climb the rates, and then a
 * longer hold must confirm the best, since a store can put work off for a few seconds.
 */
public final class Ladder {
    public static final int LIMIT_MILLIS = 50;
    private static final int[] RATES = {
        500, 1_000, 2_500, 5_000, 10_000, 20_000, 50_000, 100_000, 150_000, 225_000, 350_000, 500_000, 700_000,
        1_000_000, 1_400_000
    };

    /** A store that flushes may miss the limit narrowly at several rates, and keep it at a higher one. So only this ends the climb. */
    private static final double HOPELESS_MILLIS = 10 * LIMIT_MILLIS;

    private final NavigableSet<Double> rates = new TreeSet<>();

    public Ladder(double mostRate) {
        Arrays.stream(RATES).asDoubleStream().filter(rate -> rate <= mostRate).forEach(rates::add);
    }

    /**
     * Returns the hold that kept within the limit, if any did.
     *
     * @param first a stretch that has been played, from whose rate the search begins
     */
    public Optional<Stretch> climb(Stretch first, DoubleFunction<Stretch> step, DoubleFunction<Stretch> hold) {
        double start = (double) first.offeredPerSecond();
        double best = first.isWithin(LIMIT_MILLIS) ? start : 0;
        Stretch last = first;
        for (double rate : rates.tailSet(start, false)) {
            if (!last.isWithin(HOPELESS_MILLIS)) {
                break;
            }
            last = step.apply(rate);
            best = last.isWithin(LIMIT_MILLIS) ? rate : best;
        }
        for (double rate : rates.headSet(start, false).descendingSet()) {
            if (best == 0 && step.apply(rate).isWithin(LIMIT_MILLIS)) {
                best = rate;
            }
        }
        return rates.headSet(best, true).descendingSet().stream()
                .map(hold::apply)
                .filter(held -> held.isWithin(LIMIT_MILLIS))
                .findFirst();
    }
}
