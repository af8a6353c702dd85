package io.streamlift.server.loop;

/**
 * How far apart a loop's turns are kept, so that each carries more.
 *
 * <p>A turn pays for its wake-up, packets and flush whatever it carries. Spacing turns by a millisecond halves that cost,
 * and adds about two to an append. That is a loss while cores are idle, and a gain once threads have to queue for them. So
 * the spacing follows the chance of such a queue, which is high on one core that is half busy, and next to nothing on
 * thirty. Where packets and flushes are dear, they make the machine busy, and turns are spaced sooner.
 *
 * <p>How busy the loop itself is does not count: one that is full batches by itself. See journal/filling-a-batch.md and
 * journal/what-a-wave-costs-appends.md.
 */
final class Linger {
    static final long MAX_SPACING_NANOS = 2_000_000;

    /** A machine of up to four cores has the longest spacing when it is this busy. */
    private static final double SMALL_FULL_SHARE = 0.7;

    /** Threads queue as often on any larger one when its idle cores are this many times the root of all its cores. */
    private static final double IDLE_CORES_PER_ROOT = 0.6;

    private Linger() {}

    static long spacingNanos(double busyShare, int cores) {
        double root = Math.sqrt(cores);
        double fullShare = Math.max(SMALL_FULL_SHARE, 1 - IDLE_CORES_PER_ROOT / root);
        double steepness = Math.max(root, cores / 2.0);
        return (long) (MAX_SPACING_NANOS * Math.pow(Math.min(1, busyShare / fullShare), steepness));
    }
}
