package io.streamlift.protocol.registry;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * How many appends took how long. The buckets are the same everywhere, so those of a thousand nodes add up to a true
 * percentile, which no average of percentiles would. One thread writes; another may read, and be slightly behind.
 */
public final class Latencies {
    /** Round numbers at most a third apart, from 0.1 ms to the 2 s by which an append must be answered. */
    private static final long[] BOUNDS_NANOS = LongStream.of(10_000, 100_000, 1_000_000, 10_000_000, 100_000_000)
            .flatMap(unit ->
                    LongStream.of(10, 12, 15, 20, 25, 30, 40, 50, 60, 80).map(step -> step * unit))
            .filter(bound -> bound <= 2_000_000_000)
            .toArray();

    /** The last has no bound. */
    public static final int BUCKETS = BOUNDS_NANOS.length + 1;

    private final long[] counts = new long[BUCKETS];

    /** The most that an append in the bucket took. Not for the last one. */
    public static long boundNanos(int bucket) {
        return BOUNDS_NANOS[bucket];
    }

    public void record(long nanos) {
        int found = Arrays.binarySearch(BOUNDS_NANOS, nanos);
        counts[found < 0 ? -found - 1 : found]++;
    }

    public void add(int bucket, long count) {
        counts[Math.min(bucket, BUCKETS - 1)] += count;
    }

    public void add(Latencies other) {
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            counts[bucket] += other.counts[bucket];
        }
    }

    public long count(int bucket) {
        return counts[bucket];
    }

    public long count() {
        return Arrays.stream(counts).sum();
    }

    /** What this share of the appends took at most, taking them as evenly spread within a bucket; 0 if there are none. */
    public int microsAt(double share) {
        double rank = share * (double) count();
        long lower = 0;
        for (int bucket = 0; bucket < BOUNDS_NANOS.length && rank > 0; bucket++) {
            double inside = (double) counts[bucket];
            if (rank <= inside) {
                return (int) ((lower + (BOUNDS_NANOS[bucket] - lower) * rank / inside) / 1000);
            }
            rank -= inside;
            lower = BOUNDS_NANOS[bucket];
        }
        return (int) (lower / 1000);
    }
}
