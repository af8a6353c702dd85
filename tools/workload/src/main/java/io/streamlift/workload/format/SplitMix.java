package io.streamlift.workload.format;

/** The SplitMix64 generator, as pure functions of its state. */
public final class SplitMix {
    /** What each output adds to the state. */
    static final long STEP = 0x9E3779B97F4A7C15L;

    private SplitMix() {}

    /** The first output of a generator started at this state. */
    public static long next(long state) {
        long z = state + STEP;
        z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }

    /** The top 53 bits of an output, as a number in {@code [0, 1)}. */
    public static double unit(long output) {
        return (output >>> 11) * 0x1.0p-53;
    }
}
