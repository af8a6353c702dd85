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

    SlowCalls(long nowNanos) {
        windowBeganNanos = nowNanos;
    }

    void arrived() {
        arrived++;
    }

    void ended(long arrivedNanos) {
        openSinceBeforeWindow -= arrivedNanos <= windowBeganNanos ? 1 : 0;
    }

    /** Returns whether a window has just ended through which too many calls stayed open. */
    boolean tick(long nowNanos, int openCalls) {
        if (nowNanos - windowBeganNanos < WINDOW_NANOS) {
            return false;
        }
        boolean tooMany = openSinceBeforeWindow > TOLERATED_SHARE * (double) arrived;
        openSinceBeforeWindow = openCalls;
        windowBeganNanos = nowNanos;
        arrived = 0;
        return tooMany;
    }
}
