package io.streamlift.node.batch;

/**
 * How much worse a shard is doing than it usually does, as appends would notice it. It watches how long journal batches
 * wait, which takes in the disk, the loop and the processor alike, and exists on followers as well as on leaders.
 *
 * <p>No fixed threshold suits every machine, so it learns the usual 99th percentile while nothing is being moved.
 */
public final class Strain {
    /** What may be added to the usual wait. An append at factor 3 waits for this on more than one node. */
    private static final double MARGIN_NANOS = 1_500_000;

    private static final double MARGIN_SHARE = 0.2;

    /** With no appends to protect, only a disk that is really struggling counts. */
    private static final double UNWATCHED_NANOS = 50_000_000;

    private static final int MEMORY_TICKS = 20;

    /** One tick says little, and a pacer hears the worst of many nodes: unsmoothed, there would always be one. */
    private static final double SMOOTHING = 0.2;

    private static final double MAX_TICK_PERMILLE = 200;

    /**
     * This much strain cuts a pace to its floor within that many ticks. So if it lasts longer it has another cause, and is
     * learnt. Milder strain is what a wave at a steady pace causes, and learning that would raise the pace for ever.
     */
    private static final double SEVERE_PERMILLE = 2 * Pace.TOLERATED_PERMILLE;

    private static final int LASTING_TICKS = 40;

    private double usualNanos = 2_000_000;
    private long worstNanos;
    private int ticksSinceMove = MEMORY_TICKS;
    private int ticksSinceAppend = MEMORY_TICKS;
    private int strainedTicks;
    private double permille;

    public void observeFlush(long nanos) {
        worstNanos = Math.max(worstNanos, nanos);
    }

    /** Notes that a stream is being moved to or from here. */
    public void observeMove() {
        ticksSinceMove = 0;
    }

    /** Notes that a client's append is passing through. */
    public void observeAppend() {
        ticksSinceAppend = 0;
    }

    /** Roughly how many in a thousand of the latest appends waited longer than they should have. */
    public int permille() {
        return (int) Math.round(permille);
    }

    public void tick(long elapsedMillis) {
        double tickNanos = elapsedMillis * 1e6;
        double allowed = usualNanos + Math.max(MARGIN_NANOS, MARGIN_SHARE * usualNanos);
        if (ticksSinceAppend >= MEMORY_TICKS) {
            allowed = Math.max(allowed, UNWATCHED_NANOS);
        }
        // A stall delays beyond the limit those who arrive during its excess.
        double latest = Math.clamp(1000 * (worstNanos - allowed) / tickNanos, 0, MAX_TICK_PERMILLE);
        permille += SMOOTHING * (latest - permille);
        strainedTicks = Math.clamp(strainedTicks + (permille > SEVERE_PERMILLE ? 1 : -1), 0, 2 * LASTING_TICKS);
        if (worstNanos > 0 && (ticksSinceMove >= MEMORY_TICKS || strainedTicks > LASTING_TICKS)) {
            usualNanos *= 1 + 2 * (Math.clamp((worstNanos - usualNanos) / tickNanos, 0, 0.1) - 0.01);
        }
        worstNanos = 0;

        ticksSinceMove = Math.min(MEMORY_TICKS, ticksSinceMove + 1);
        ticksSinceAppend = Math.min(MEMORY_TICKS, ticksSinceAppend + 1);
    }
}
