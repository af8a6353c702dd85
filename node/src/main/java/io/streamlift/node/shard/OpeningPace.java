package io.streamlift.node.shard;

import io.streamlift.node.pacing.NodeLoad;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Decides how fast one shard takes subscriptions. A new one is owed nothing yet, so it yields to appends: the pace is halved at each tick
 * at which they pile up. One that resumes may be owed events, and is never held back here. See journal/reopening-tails.md.
 */
final class OpeningPace {
    /** Enough for 256 connections that each have one under way to be served before they are refused as stale. */
    private static final int LEAST_PER_TICK = 24;

    private static final int MOST_PER_TICK = 4_096;
    private static final double GROWTH = 1.1;

    /** Appends pile up when this many are open on a loop that is this late. At twice as many, the window of requests is cut. */
    private static final int MANY_APPENDS = 256;

    private static final long LATE_MILLIS = 15;

    /** For so long after a resumed subscription has come, more are expected. */
    private static final int TICKS_OF_A_CROWD = 10;

    /** Each stands for a subscription, and those are bounded. */
    private final Queue<Runnable> waiting = new ArrayDeque<>();

    private double perTick = MOST_PER_TICK;
    private int begunThisTick;
    private int ticksSinceWait = TICKS_OF_A_CROWD;
    private int ticksSinceResumed = TICKS_OF_A_CROWD;
    private int ticksSinceHeld = TICKS_OF_A_CROWD;

    /** Begins to open a new subscription, now or in its turn. */
    void admit(Runnable opening) {
        waiting.add(opening);
        beginDue();
    }

    int waiting() {
        return waiting.size();
    }

    void noteResumed() {
        ticksSinceResumed = 0;
    }

    /** {@link IdleTails} has taken one, which costs a fraction of an opening. */
    void noteHeld() {
        ticksSinceHeld = 0;
    }

    /**
     * @param mostOpenAppends since the last tick
     * @param windowIsFull whether some client may be holding appends back for want of room
     */
    void tick(long lateMillis, int mostOpenAppends, boolean windowIsFull) {
        if (!windowIsFull && (mostOpenAppends < MANY_APPENDS || lateMillis <= LATE_MILLIS)) {
            perTick = Math.min(MOST_PER_TICK, perTick * GROWTH);
        } else {
            perTick = Math.max(LEAST_PER_TICK, (begunThisTick == 0 ? perTick : Math.min(perTick, begunThisTick)) / 2);
        }
        ticksSinceWait = waiting.isEmpty() ? Math.min(ticksSinceWait + 1, TICKS_OF_A_CROWD) : 0;
        ticksSinceResumed = Math.min(ticksSinceResumed + 1, TICKS_OF_A_CROWD);
        ticksSinceHeld = Math.min(ticksSinceHeld + 1, TICKS_OF_A_CROWD);
        begunThisTick = 0;
        beginDue();
    }

    /** What the window of subscriptions should allow for. */
    NodeLoad.Openings openings() {
        if (ticksSinceHeld < TICKS_OF_A_CROWD) {
            return NodeLoad.Openings.CHEAP;
        }
        if (ticksSinceResumed < TICKS_OF_A_CROWD) {
            return NodeLoad.Openings.RESUMING;
        }
        return ticksSinceWait < TICKS_OF_A_CROWD ? NodeLoad.Openings.YIELDING : NodeLoad.Openings.USUAL;
    }

    private void beginDue() {
        for (; begunThisTick < perTick && !waiting.isEmpty(); begunThisTick++) {
            waiting.remove().run();
        }
    }
}
