package io.streamlift.workload.format;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Deals a workload's busiest streams among runners, the busiest first, each to the runner that has the least work so far. The others
 * are so many and so alike that chance deals them evenly. Every runner computes the same deal.
 */
final class ShareBalance {
    /** At full size these have half of the load that is not on hot streams. */
    private static final int BUSIEST_ACTIVE = 65_536;

    /** What they cost a runner, in appends. A hot stream's deliveries come many to a frame. */
    private static final double READ_COST = 4;

    private static final double HOT_DELIVERY_COST = 0.1;
    private static final double DELIVERY_COST = 0.5;

    private ShareBalance() {}

    /** The turn of each row that holds a busy stream, as {@link Share#streamInRow} uses it. */
    static Map<Integer, Integer> turns(Workload workload, Population population, int runners) {
        Map<Integer, Integer> turns = new HashMap<>();
        double[] work = new double[runners];
        costs(workload, population).entrySet().stream()
                .sorted(Map.Entry.<Integer, Double>comparingByValue()
                        .reversed()
                        .thenComparing(Map.Entry.comparingByKey()))
                .forEach(cost -> {
                    int stream = cost.getKey();
                    // A busier stream in the same row has settled where this one goes.
                    int turn =
                            turns.computeIfAbsent(stream / runners, _ -> Math.floorMod(stream - idlest(work), runners));
                    work[Math.floorMod(stream - turn, runners)] += cost.getValue();
                });
        return turns;
    }

    /** By stream, over the whole run. */
    private static Map<Integer, Double> costs(Workload workload, Population population) {
        Map<Integer, Double> costs = new HashMap<>();
        for (Phase phase : workload.phases()) {
            for (Phase.Hot hot : phase.hot()) {
                double perSecond =
                        hot.appendRate() * (1 + HOT_DELIVERY_COST * hot.subscriptions()) + READ_COST * hot.readRate();
                costs.merge(population.at(hot.place()), perSecond * phase.seconds(), Double::sum);
            }
            int active = Math.max(1, population.portion(phase.activeShare()));
            double perSecond = phase.appendRate() * (1 + DELIVERY_COST * phase.subscriptions() / active)
                    + READ_COST * phase.readRate() * (1 - phase.coldReadShare());
            // StrictMath, since runners on different processors must agree.
            double[] weights = IntStream.rangeClosed(1, Math.min(active, BUSIEST_ACTIVE))
                    .mapToDouble(rank -> StrictMath.pow(rank, -phase.zipf()))
                    .toArray();
            double total = Arrays.stream(weights).sum() + weightBetween(weights.length, active, phase.zipf());
            int firstRank = population.portion(phase.rankShift());
            for (int rank = 0; rank < weights.length; rank++) {
                costs.merge(
                        population.ofRank((long) firstRank + rank),
                        perSecond * phase.seconds() * weights[rank] / total,
                        Double::sum);
            }
        }
        return costs;
    }

    /** The sum of the Zipf weights of the ranks after {@code from} and up to {@code to}, as an integral. */
    private static double weightBetween(int from, int to, double exponent) {
        double power = 1 - exponent;
        return power == 0
                ? StrictMath.log((to + 0.5) / (from + 0.5))
                : (StrictMath.pow(to + 0.5, power) - StrictMath.pow(from + 0.5, power)) / power;
    }

    private static int idlest(double[] work) {
        int idlest = 0;
        for (int runner = 1; runner < work.length; runner++) {
            idlest = work[runner] < work[idlest] ? runner : idlest;
        }
        return idlest;
    }
}
