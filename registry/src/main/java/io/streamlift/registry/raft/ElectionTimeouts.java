package io.streamlift.registry.raft;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.util.TimeDuration;

/**
 * The timeouts that Ratis reads each time it sets its election timer. Only that timer calls an election, under all of its own guards, so a
 * wrong answer here costs time and nothing else. See journal/registry-election-timeouts.md.
 *
 * <p>The timer sleeps for a timeout, and stands if no message came during that whole sleep. With a fixed timeout, a leader that dies just
 * after a sleep has begun would go unnoticed for two. So the timer is told only what is left of the timeout.
 *
 * <p>Timeouts that have been backed off do not apply to a follower that has been hearing its leader steadily.
 */
final class ElectionTimeouts implements DivisionProperties {
    static final int USUAL_MILLIS = 500;

    /** A follower whose leader was never silent for {@link #USUAL_MILLIS} in this long would have done as well with the usual timeouts. */
    static final long STEADY_MILLIS = 5_000;

    /** If the usual timeouts have elected nobody by then, the longer ones apply again. */
    private static final long STEADY_LAPSE_MILLIS = 2_000;

    private static final String TIMER_CLASS = "org.apache.ratis.server.impl.FollowerState";

    private final DivisionProperties configured;
    private final LongSupplier clockMillis;

    /** Ratis reads the least and then the most, and its timer would die if the second were lower. */
    private final ThreadLocal<TimeDuration> drawn;

    private volatile long timerResetMillis;
    private volatile long leaderHeardMillis;
    private volatile long steadySinceMillis;

    ElectionTimeouts(DivisionProperties configured, LongSupplier clockMillis) {
        this.configured = configured;
        this.clockMillis = clockMillis;
        drawn = ThreadLocal.withInitial(configured::maxRpcTimeout);
        timerResetMillis = clockMillis.getAsLong();
        leaderHeardMillis = timerResetMillis;
        steadySinceMillis = timerResetMillis;
    }

    /** Only the thread of the {@link Inbox} calls this and the next. */
    void heardLeader() {
        long now = clockMillis.getAsLong();
        if (now - leaderHeardMillis >= USUAL_MILLIS) {
            steadySinceMillis = now;
        }
        leaderHeardMillis = now;
        timerResetMillis = now;
    }

    void grantedVote() {
        timerResetMillis = clockMillis.getAsLong();
    }

    /** How long the timer should sleep next. */
    int nextSleepMillis() {
        int timeout = timeoutMillis();
        long silence = clockMillis.getAsLong() - timerResetMillis;
        if (silence >= 2L * timeout) {
            // An election has failed, or this member has led or stood still.
            return timeout + ThreadLocalRandom.current().nextInt(timeout);
        }
        // The random part keeps two followers from standing at once.
        return (int) Math.max(timeout / 10, timeout - silence)
                + ThreadLocalRandom.current().nextInt(timeout * 3 / 5);
    }

    private int timeoutMillis() {
        long heard = leaderHeardMillis;
        boolean isSteady =
                heard - steadySinceMillis >= STEADY_MILLIS && clockMillis.getAsLong() - heard < STEADY_LAPSE_MILLIS;
        return isSteady ? USUAL_MILLIS : configured.minRpcTimeoutMs();
    }

    @Override
    public TimeDuration minRpcTimeout() {
        if (!isTimer(Thread.currentThread())) {
            return TimeDuration.valueOf(timeoutMillis(), TimeUnit.MILLISECONDS);
        }
        drawn.set(TimeDuration.valueOf(nextSleepMillis(), TimeUnit.MILLISECONDS));
        return drawn.get();
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        return isTimer(Thread.currentThread()) ? drawn.get() : configured.maxRpcTimeout();
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return configured.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return configured.rpcSlownessTimeout();
    }

    static boolean isTimer(Thread thread) {
        return thread.getClass().getName().equals(TIMER_CLASS);
    }
}
