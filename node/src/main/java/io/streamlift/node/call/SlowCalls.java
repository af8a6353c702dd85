package io.streamlift.node.call;

/**
 * Tells whether a shard's requests are waiting for long, including those that have not been answered yet. It counts the
 * calls that stay open through a whole window, which needs no clock reading or list entry for each.
 */
final class SlowCalls {
    /** A failover adds about a second to a request, and a node must have room for that within the two that P4 allows. */
    private static final long WINDOW_NANOS = 250_000_000;

    private static final double TOLERATED_SHARE = 0.01;

    private long windowBeganNanos;
    private int openSinceBeforeWindow;
    private long arrived;
    private long slow;

    SlowCalls(long nowNanos) {
        windowBeganNanos = nowNanos;
    }

    void arrived() {
        arrived++;
    }

    void ended(long arrivedNanos) {
        openSinceBeforeWindow -= arrivedNanos <= windowBeganNanos ? 1 : 0;
    }

    void tick(long nowNanos, int openCalls) {
        if (nowNanos - windowBeganNanos >= WINDOW_NANOS) {
            slow += Math.max(0, openSinceBeforeWindow);
            openSinceBeforeWindow = openCalls;
            windowBeganNanos = nowNanos;
        }
    }

    /** Whether too many have been slow since this was last asked. */
    boolean takeVerdict() {
        boolean tooMany = slow > TOLERATED_SHARE * (double) arrived;
        slow = 0;
        arrived = 0;
        return tooMany;
    }
}
