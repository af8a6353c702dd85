package io.streamlift.registry.server;

import org.jspecify.annotations.Nullable;

/**
 * Backs the election timeouts off. Members that are starved of CPU or disk answer each other later than a fixed timeout
 * allows, and would hold elections for as long as that lasted.
 */
final class ElectionBackoff {
    static final int MAX_SLOWNESS = 16;

    /** Half a dozen elections, at any slowness. */
    private static final long STALL_MILLIS = 6_000;

    private static final long LONGEST_TIMEOUT_MILLIS = 1_000;
    private static final long CALM_MILLIS = 300_000;

    /** A member that has applied a command in every {@link #SMOOTH_GAP_MILLIS} for this long is short of nothing, and needs no longer calm. */
    private static final long SMOOTH_MILLIS = 20_000;

    private static final long SMOOTH_GAP_MILLIS = 1_000;

    private int slowness = 1;
    private long appliedIndex = -1;
    private long appliedMillis;
    private long advancedMillis;
    private long changedMillis;
    private long smoothSinceMillis;

    /** Whether the timeouts had to be raised again soon after they were last lowered. */
    private boolean relapsed;

    private @Nullable Long loweredMillis;
    private long ledTerm = -1;
    private long ledSinceMillis;

    /** When a majority was first seen running since anything was last committed. */
    private @Nullable Long couldElectMillis;

    /** What to multiply the timeouts by. */
    int slowness() {
        return slowness;
    }

    /** A leader keeps its slowness for as long as it leads, so the usual time is stretched only as far as its timeouts require. */
    long suspendAfterMillis(long usualMillis) {
        return Math.max(usualMillis, slowness * LONGEST_TIMEOUT_MILLIS);
    }

    /** Says whether the log has stood still for long enough that it is worth asking who runs. */
    boolean observe(long index, long nowMillis) {
        if (nowMillis - appliedMillis > SMOOTH_GAP_MILLIS) {
            smoothSinceMillis = nowMillis;
        }
        if (index > appliedIndex) {
            appliedMillis = nowMillis;
            appliedIndex = index;
            advancedMillis = nowMillis;
            couldElectMillis = null;
        }
        return nowMillis - advancedMillis > STALL_MILLIS / 3;
    }

    /** A leader that lasts, and commits nothing, waits for a disk or a replay, or it would have stepped down. Starting Ratis again would only add to that. */
    void sawLeader(boolean known, long term, long nowMillis) {
        if (!known || term != ledTerm) {
            ledTerm = term;
            ledSinceMillis = nowMillis;
        } else if (nowMillis - ledSinceMillis > STALL_MILLIS / 2 * slowness) {
            advancedMillis = nowMillis;
            couldElectMillis = null;
        }
    }

    /** Without a majority no timeout helps, and a long one would only delay the election once there is one again. */
    void sawMajority(long nowMillis) {
        if (couldElectMillis == null) {
            couldElectMillis = nowMillis;
        }
    }

    /** Says whether the slowness has changed. A leader keeps its own, since only followers' timeouts delay a failover. */
    boolean adjust(boolean leading, long nowMillis) {
        int before = slowness;
        if (couldElectMillis != null) {
            if (nowMillis - couldElectMillis > STALL_MILLIS * slowness) {
                slowness = Math.min(MAX_SLOWNESS, 4 * slowness);
                couldElectMillis = null;
                relapsed = loweredMillis != null && nowMillis - loweredMillis < CALM_MILLIS;
            }
        } else if (!leading && slowness > 1 && isCalm(nowMillis)) {
            slowness = 1;
            loweredMillis = nowMillis;
        }
        if (slowness != before) {
            changedMillis = nowMillis;
        }
        return slowness != before;
    }

    private boolean isCalm(long nowMillis) {
        return (nowMillis - changedMillis > CALM_MILLIS && nowMillis - advancedMillis < STALL_MILLIS)
                || (!relapsed && nowMillis - Math.max(smoothSinceMillis, changedMillis) > SMOOTH_MILLIS);
    }
}
