package io.streamlift.node.pacing;

/**
 * How often a loop has lately been some milliseconds late, as it is on a machine whose host takes the processor away. That
 * is far too little to make the node {@linkplain LoadMonitor slow}, and still multiplies the p99 of the streams that it leads.
 */
public final class Jitter {
    /** Twice the longest spacing of turns. */
    private static final long LATE_NANOS = 4_000_000;

    /** About 20 s. */
    private static final int TICKS_REMEMBERED = 400;

    private double lateShare;

    public void ticked(long lateNanos) {
        lateShare += ((lateNanos >= LATE_NANOS ? 1 : 0) - lateShare) / TICKS_REMEMBERED;
    }

    /** How many ticks in a thousand were late. */
    public int perMille() {
        return (int) (1000 * lateShare);
    }
}
