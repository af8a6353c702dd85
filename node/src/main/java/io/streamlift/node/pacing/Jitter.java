package io.streamlift.node.pacing;

/**
 * How often a loop has lately been some milliseconds late, as it is on a machine whose host takes the processor away. That
 * is far too little to make the node {@linkplain LoadMonitor slow}, and still multiplies the p99 of the streams that it leads.
 * One long stall counts once. Only the loop ticks it, and any loop may read it.
 */
final class Jitter {
    /** Twice the longest spacing of turns. */
    private static final long LATE_NANOS = 4_000_000;

    /** About 10 s. */
    private static final int TICKS_REMEMBERED = 200;

    private static final int RECENT_TICKS = 20;

    private volatile double lateShare;
    private volatile double recentLateShare;

    void ticked(long lateNanos) {
        int late = lateNanos >= LATE_NANOS ? 1 : 0;
        double before = lateShare;
        double recent = recentLateShare;
        lateShare = before + (late - before) / TICKS_REMEMBERED;
        recentLateShare = recent + (late - recent) / RECENT_TICKS;
    }

    /** The same as {@link #perMille}, for about the last second. */
    int recentPerMille() {
        return (int) (1000 * recentLateShare);
    }

    /** How many ticks in a thousand were late. */
    int perMille() {
        return (int) (1000 * lateShare);
    }
}
