package io.streamlift.workload.measure;

import java.util.Arrays;

/** How many samples of each kind there were. */
public record Counts(long[] bySample) {
    public static Counts none() {
        return new Counts(new long[Sample.values().length]);
    }

    void count(Sample sample) {
        bySample[sample.ordinal()]++;
    }

    public long of(Sample... samples) {
        return Arrays.stream(samples)
                .mapToLong(sample -> bySample[sample.ordinal()])
                .sum();
    }

    void add(Counts other) {
        Arrays.setAll(bySample, i -> bySample[i] + other.bySample[i]);
    }
}
