package io.streamlift.node.pacing;

/**
 * How much worse a shard is doing than it would without background work, as appends would notice it. It watches how long
 * journal batches wait, which takes in the disk, the loop and the processor alike, and exists on followers as well as on leaders.
 *
 * <p>No fixed threshold suits every machine, so it tracks the 99th percentile of that wait. The baseline follows it down at any
 * time, and up only while background work cannot be the cause.
 */
final class CongestionSignal {
    /** What may be added to the baseline. An append at factor 3 waits for this on more than one node. */
    private static final double MARGIN_NANOS = 1_500_000;

    private static final double MARGIN_SHARE = 0.2;

    /** With no appends to protect, only a disk that is really struggling counts. */
    private static final double UNWATCHED_NANOS = 50_000_000;

    private static final int MEMORY_TICKS = 20;

    /** One stall counts for no more than this, however long it was. */
    private static final double MAX_TICK_PERMILLE = 200;

    private static final double BASELINE_GAIN = 0.02;

    private double recentNanos = 2_000_000;
    private double baselineNanos = recentNanos;
    private long worstNanos;
    private int ticksSinceAppend = MEMORY_TICKS;

    void observeFlush(long nanos) {
        worstNanos = Math.max(worstNanos, nanos);
    }

    void observeAppend() {
        ticksSinceAppend = 0;
    }

    /**
     * Returns roughly how many in a thousand of this tick's appends waited longer than they should have.
     *
     * @param undisturbed whether there is too little background work to matter
     */
    double tick(long elapsedMillis, boolean undisturbed) {
        double tickNanos = elapsedMillis * 1e6;
        double allowed = baselineNanos + Math.max(MARGIN_NANOS, MARGIN_SHARE * baselineNanos);
        if (ticksSinceAppend >= MEMORY_TICKS) {
            allowed = Math.max(allowed, UNWATCHED_NANOS);
        }
        // A stall delays beyond the limit those who arrive during its excess.
        double permille = Math.clamp(1000 * (worstNanos - allowed) / tickNanos, 0, MAX_TICK_PERMILLE);
        if (worstNanos > 0) {
            recentNanos *= 1 + 2 * (Math.clamp((worstNanos - recentNanos) / tickNanos, 0, 0.1) - 0.01);
            if (undisturbed) {
                baselineNanos += BASELINE_GAIN * (recentNanos - baselineNanos);
            } else if (recentNanos < baselineNanos / 2) {
                baselineNanos += BASELINE_GAIN * (2 * recentNanos - baselineNanos);
            }
        }
        worstNanos = 0;
        ticksSinceAppend = Math.min(MEMORY_TICKS, ticksSinceAppend + 1);
        return permille;
    }
}
