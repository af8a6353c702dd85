package io.streamlift.node.batch;

import io.streamlift.node.peer.StrainReport;
import java.util.HashSet;
import java.util.Set;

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

    /** Copying is cut to its floor in less than this, so strain that lasts longer has another cause, and is learnt. */
    private static final int LASTING_TICKS = 20;

    private final Set<Integer> sources = new HashSet<>();
    private int earlierSources;
    private int ticks;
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

    /** Notes that a stream is being copied here from that node. */
    public void observeCopyFrom(int node) {
        sources.add(node);
        observeMove();
    }

    /** Notes that a client's append is passing through. */
    public void observeAppend() {
        ticksSinceAppend = 0;
    }

    public StrainReport report() {
        return new StrainReport((int) Math.round(permille), Math.max(sources.size(), earlierSources));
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
        strainedTicks = latest > 0 ? strainedTicks + 2 : Math.max(0, Math.min(strainedTicks, 2 * LASTING_TICKS) - 1);
        if (worstNanos > 0 && (ticksSinceMove >= MEMORY_TICKS || strainedTicks > LASTING_TICKS)) {
            usualNanos *= 1 + 2 * (Math.clamp((worstNanos - usualNanos) / tickNanos, 0, 0.1) - 0.01);
        }
        worstNanos = 0;
        if (++ticks % MEMORY_TICKS == 0) {
            earlierSources = sources.size();
            sources.clear();
        }
        ticksSinceMove = Math.min(MEMORY_TICKS, ticksSinceMove + 1);
        ticksSinceAppend = Math.min(MEMORY_TICKS, ticksSinceAppend + 1);
    }
}
