package io.streamlift.node.call;

/**
 * Tells whether a shard's requests are waiting for long, including those that have not been answered yet. It counts the
 * calls that stay open through a whole window, which needs no clock reading or list entry for each.
 */
final class SlowCalls {
    private final long windowNanos;
    private final double toleratedShare;
    private long windowBeganNanos;
    private int openSinceBeforeWindow;
    private long arrived;

    SlowCalls(long windowMillis, double toleratedShare, long nowNanos) {
        this.windowNanos = windowMillis * 1_000_000;
        this.toleratedShare = toleratedShare;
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
        if (nowNanos - windowBeganNanos < windowNanos) {
            return false;
        }
        boolean tooMany = openSinceBeforeWindow > toleratedShare * (double) arrived;
        openSinceBeforeWindow = openCalls;
        windowBeganNanos = nowNanos;
        arrived = 0;
        return tooMany;
    }
}
