package io.streamlift.node.call;

import io.streamlift.node.pacing.LoadMonitor;
import io.streamlift.node.pacing.NodeLoad;
import io.streamlift.protocol.registry.Fitness;

/**
 * Tells whether a shard has for a good while answered all that it was offered, in time if not promptly. Its delay is then the pace of its
 * machine, and no backlog that waiting would end. See journal/bugs/slow-cluster-is-never-ready.md.
 */
final class KeepingUp {
    private static final long OVERDUE_MILLIS = 1_000;
    private static final double TOLERATED_OVERDUE_SHARE = 0.02;
    private static final long PROOF_MILLIS = 20_000;
    private static final long MOST_CREDIT_MILLIS = 25_000;

    /** Time in trouble takes away this many times as much credit as other time gives. */
    private static final int PENALTY = 4;

    final SlowCalls overdueCalls;
    private long creditMillis;

    KeepingUp(long nowNanos) {
        overdueCalls = new SlowCalls(OVERDUE_MILLIS, TOLERATED_OVERDUE_SHARE, nowNanos);
    }

    void tick(long nowNanos, int openCalls, int busiestConnection, LoadMonitor.Sample sample, NodeLoad load) {
        boolean mayHoldClientsBack = load.mayFillWindow(Math.max(sample.mostOpenCalls(), busiestConnection));
        boolean troubled = mayHoldClientsBack
                || sample.refused()
                || sample.input().late() > sample.input().prompt()
                || Math.max(sample.loopMillis(), sample.diskMillis()) >= OVERDUE_MILLIS;
        // Keeping up while it is fit says nothing of how it does when it is not.
        int weight = troubled ? -PENALTY : load.fitness() == Fitness.FIT ? -1 : 1;
        long changeMillis = weight * sample.elapsedMillis();
        if (overdueCalls.tick(nowNanos, openCalls)) {
            changeMillis -= PENALTY * OVERDUE_MILLIS;
        }
        creditMillis = Math.clamp(creditMillis + changeMillis, 0, MOST_CREDIT_MILLIS);
    }

    boolean isProven() {
        return creditMillis >= PROOF_MILLIS;
    }
}
