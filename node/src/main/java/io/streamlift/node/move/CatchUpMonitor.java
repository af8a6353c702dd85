package io.streamlift.node.move;

import io.streamlift.node.replication.ProgressTracker;

/**
 * Tells when a sync node that does answer will never catch up, since the stream grows as fast as it takes events.
 *
 * <p>It is judged only once it has been sent all that there was when its copy began, and only while the pacer does not set its speed.
 */
final class CatchUpMonitor {
    private static final long PATIENCE_MILLIS = 15_000;

    private final long backlogEnd;
    private long smallestGap = Long.MAX_VALUE;
    private long gainedMillis;

    CatchUpMonitor(long backlogEnd) {
        this.backlogEnd = backlogEnd;
    }

    /** Must be asked regularly. {@code end} is that of the leader's log. */
    boolean isHopeless(ProgressTracker members, int node, long end, long nowMillis) {
        long sent = members.sentTo(node);
        if (members.isSynced(node) || sent < backlogEnd) {
            smallestGap = Long.MAX_VALUE;
            return false;
        }
        if (end - sent < smallestGap) {
            smallestGap = end - sent;
            gainedMillis = nowMillis;
        }
        return Math.min(nowMillis - gainedMillis, members.unpacedMillis(node)) > PATIENCE_MILLIS;
    }
}
