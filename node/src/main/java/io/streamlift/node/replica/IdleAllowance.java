package io.streamlift.node.replica;

import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;

/**
 * How many rows a shard keeps though they are idle: a few for each request of the last minute, and so none once its load has gone.
 *
 * <p>Most streams are written less than once a minute. An append that finds its stream evicted waits for the leader's
 * disk and then for the followers', and costs several times as much. See journal/keeping-rows.md.
 */
final class IdleAllowance {
    private static final int ROWS_PER_REQUEST = 16;
    private static final long WINDOW_MILLIS = ReplicaCache.IDLE_MILLIS / 2;

    private final Stats stats;
    private long windowBeganMillis;
    private long requestsBeforeWindow;
    private long requestsBeforeLastWindow;

    IdleAllowance(Stats stats, long nowMillis) {
        this.stats = stats;
        windowBeganMillis = nowMillis;
    }

    void tick(long nowMillis) {
        if (nowMillis - windowBeganMillis >= WINDOW_MILLIS) {
            windowBeganMillis = nowMillis;
            requestsBeforeLastWindow = requestsBeforeWindow;
            requestsBeforeWindow = requests();
        }
    }

    long rows() {
        return ROWS_PER_REQUEST * (requests() - requestsBeforeLastWindow);
    }

    private long requests() {
        return stats.get(Stat.APPENDS) + stats.get(Stat.ENTRIES_FOLLOWED) + stats.get(Stat.READS);
    }
}
