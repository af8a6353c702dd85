package io.streamlift.server.loop;

/**
 * How far apart a loop's turns are kept, so that each carries more.
 *
 * <p>A turn pays for its wake-up, packets and flush whatever it carries. Spacing turns by a millisecond halves that cost,
 * and adds about two to an append. That is a loss while cores are idle, and a gain once threads have to queue for them. So
 * the spacing follows the chance of such a queue, which is high on one core that is half busy, and next to nothing on
 * thirty. Where packets and flushes are dear, they make the machine busy, and turns are spaced sooner.
 *
 * <p>How busy the loop itself is does not count: one that is full batches by itself. See journal/filling-a-batch.md.
 */
final class Linger {
    static final long MAX_SPACING_NANOS = 2_000_000;

    /** A machine this busy has the longest spacing. */
    private static final double FULL_SHARE = 0.7;

    private Linger() {}

    static long spacingNanos(double busyShare, int cores) {
        return (long) (MAX_SPACING_NANOS * Math.pow(Math.min(1, busyShare / FULL_SHARE), Math.sqrt(cores)));
    }
}
