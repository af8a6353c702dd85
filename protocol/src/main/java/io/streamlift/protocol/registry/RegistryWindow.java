package io.streamlift.protocol.registry;

import io.streamlift.protocol.budget.CompletionWindow;

/**
 * Bounds how many steps of one loop's moves and clean-ups may await the registry before no more begin.
 *
 * <p>A registry that is a wave's bottleneck answers no sooner for a longer queue. Its answers only come in larger bursts, which appends
 * wait behind, and in the end it refuses work. So the window follows the time that steps spend in its queue. Heartbeats pass that queue,
 * and show what the registry's distance and its commits take. See journal/registry-backlog.md and journal/completion-windows.md.
 */
public final class RegistryWindow {
    /** What all loops of a cluster may send whatever the queue. It is a quarter of what the registry holds before it refuses. */
    private static final int LEAST_FOR_THE_CLUSTER = 32_768;

    private static final int LEAST_IN_A_SMALL_CLUSTER = 64;
    private static final int LEAST_IN_ANY_CLUSTER = 2;
    /** Without a deadline a loop has this many at most, unless the registry is so slow to reach that it needs more for its rate. */
    private static final int MOST_STEPS_NEARBY = 256;

    /** With that, 140 loops can make 84,000 moves a second. */
    private static final double STEPS_A_MILLISECOND = 1.2;

    private static final int MOST_HURRIED_STEPS = 1_024;

    private static final double WANTED_QUEUE_MILLIS = 100;

    /** One late heartbeat must not be taken for distance, so the estimate falls at once and rises slowly. */
    private static final double RISE = 0.25;

    /** A window that has been empty for this long begins again, since a queue from before a wave says little. */
    private static final long IDLE_MILLIS = 2_000;

    /** A refusal comes at once and empties the window. Without a rest, the whole wave would be offered again as fast as it is refused. */
    private static final long REST_MILLIS = 1_000;

    private int least = LEAST_IN_A_SMALL_CLUSTER;
    private CompletionWindow window = new CompletionWindow(least, MOST_HURRIED_STEPS);
    private double heartbeatMillis;
    private long answerMillis;
    private long beganMillis = Long.MIN_VALUE / 2;
    private long restsUntilMillis = Long.MIN_VALUE;

    /** Whether the last request failed. */
    private boolean failed;

    /** Takes the round trip of a heartbeat, and about how many loops the cluster has. */
    public void heartbeatAnswered(long afterMillis, int loops) {
        heartbeatMillis =
                Math.min((double) afterMillis, heartbeatMillis + RISE * ((double) afterMillis - heartbeatMillis));
        least = Math.max(LEAST_IN_ANY_CLUSTER, Math.min(LEAST_IN_A_SMALL_CLUSTER, LEAST_FOR_THE_CLUSTER / loops));
    }

    /** The loop's share of what the cluster may have under way before anything has finished. */
    public int least() {
        return least;
    }

    public void stepBegan(long nowMillis) {
        if (window.open() == 0 && nowMillis - beganMillis > IDLE_MILLIS) {
            window = new CompletionWindow(least, MOST_HURRIED_STEPS);
        }
        beganMillis = nowMillis;
        window.began();
    }

    /** Takes the round trip of a request, before its steps end. */
    public void answeredAfter(long millis) {
        answerMillis = millis;
        failed = false;
    }

    public void stepEnded() {
        if (failed) {
            window.abandoned();
        } else {
            window.finished((double) answerMillis, heartbeatMillis + WANTED_QUEUE_MILLIS);
        }
    }

    /** Notes that a request was refused or given up on. */
    public void failedAt(long nowMillis) {
        failed = true;
        if (2 * window.open() >= least) {
            restsUntilMillis = nowMillis + REST_MILLIS;
        }
    }

    /** {@code hurried} says that an operator has put speed before latency. */
    public boolean isFull(boolean hurried, long nowMillis) {
        return nowMillis < restsUntilMillis || window.isFull() || (!hurried && window.open() >= mostSteps());
    }

    /** A loop has one batch out while the next waits, so each step spends up to two round trips in the window. */
    private double mostSteps() {
        return Math.max(MOST_STEPS_NEARBY, 2 * STEPS_A_MILLISECOND * (heartbeatMillis + WANTED_QUEUE_MILLIS));
    }
}
