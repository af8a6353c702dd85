package io.streamlift.node.move;

/**
 * Tells when a sync node that does answer will never catch up, since the stream grows as fast as it takes events.
 *
 * <p>It is judged only once it holds all that there was when its copy began. Until then the pacer sets its speed, and a
 * growing gap says nothing about it.
 */
final class CatchUpMonitor {
    private static final long PATIENCE_MILLIS = 15_000;

    private final long backlogEnd;
    private long held;
    private long smallestGap = Long.MAX_VALUE;
    private long gainedMillis;

    CatchUpMonitor(long backlogEnd) {
        this.backlogEnd = backlogEnd;
    }

    void acked(long position) {
        held = Math.max(held, position);
    }

    /** Must be asked regularly. {@code end} is that of the leader's log. */
    boolean isHopeless(long end, boolean synced, long nowMillis) {
        if (synced || held < backlogEnd) {
            smallestGap = Long.MAX_VALUE;
            return false;
        }
        if (end - held < smallestGap) {
            smallestGap = end - held;
            gainedMillis = nowMillis;
        }
        return nowMillis - gainedMillis > PATIENCE_MILLIS;
    }
}
