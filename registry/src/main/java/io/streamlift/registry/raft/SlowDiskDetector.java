package io.streamlift.registry.raft;

/**
 * Judges a leader's disk against those of its followers. Ratis commits nothing beyond the leader's own disk, so one that is much
 * worse holds up the registry. If the others are no better off, an election would not help.
 */
final class SlowDiskDetector {
    /** In election timeouts: two seconds, unless the members are all slow. */
    private static final int STALL_TIMEOUTS = 4;

    /** The same for flushes that do end, each more than a timeout late. A request needs two of those, and is given up after 3 s. */
    private static final int SLOW_TIMEOUTS = 10;

    private long term = -1;
    private long ownIndex = -1;
    private long keptUpNanos;

    /** What a majority without the leader had flushed at {@link #awaitedSinceNanos} and the leader has yet to, or -1. */
    private long awaited = -1;

    private long awaitedSinceNanos;
    private long lateNanos;

    /**
     * Whether the leader should give way. One that has been found slow does so for the rest of its term, or each flush would let it
     * speak again before another was elected.
     *
     * @param others the last index that a majority without the leader has flushed
     */
    boolean isTooSlow(long inTerm, long own, long others, long nowNanos, long timeoutNanos) {
        if (inTerm != term || own != ownIndex || others <= own) {
            ownIndex = own;
            keptUpNanos = nowNanos;
        }
        if (inTerm != term) {
            term = inTerm;
            awaited = -1;
            lateNanos = 0;
        }
        if (lateNanos > SLOW_TIMEOUTS * timeoutNanos) {
            return true;
        }
        if (awaited >= 0 && own >= awaited) {
            long waitedNanos = nowNanos - awaitedSinceNanos;
            // One long flush is a stall, which is over now.
            lateNanos =
                    waitedNanos > timeoutNanos ? lateNanos + Math.min(waitedNanos, STALL_TIMEOUTS * timeoutNanos) : 0;
            awaited = -1;
        }
        if (own > others) {
            lateNanos = 0;
        } else if (others > own && awaited < 0) {
            awaited = others;
            awaitedSinceNanos = nowNanos;
        }
        return nowNanos - keptUpNanos > STALL_TIMEOUTS * timeoutNanos;
    }
}
