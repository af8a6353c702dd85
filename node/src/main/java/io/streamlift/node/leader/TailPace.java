package io.streamlift.node.leader;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Paces the streams that go back to a returning node by their tails. Each tail must subscribe again there, in its client's order, so
 * tails that leave sooner than they can be opened keep events waiting. See journal/bugs/tails-handed-back-at-once.md.
 */
final class TailPace {
    /** This is 2,000 a second, about half of what a loop on a busy four-core machine opens just after its start. */
    private static final int TAILS_PER_TICK = 100;

    /** The peers that have taken over a node's streams share that pace. However large the cluster, they are about so many. */
    private static final int MOST_SENDERS = 6;

    private record Step(int tails, Runnable handOver) {}

    private final LeaderContext shard;
    /** It has at most one step for each leader. */
    private final Queue<Step> waiting = new ArrayDeque<>();

    private int tailsLeft;

    TailPace(LeaderContext shard) {
        this.shard = shard;
    }

    /** Runs a step that ends that many tails, now or in its turn. */
    void admit(int tails, Runnable handOver) {
        if (tails == 0) {
            handOver.run();
        } else {
            waiting.add(new Step(tails, handOver));
            runDue();
        }
    }

    void tick() {
        int senders = Math.clamp(shard.membership.view().nodes().size() - 1L, 1, MOST_SENDERS);
        tailsLeft = Math.min(0, tailsLeft) + TAILS_PER_TICK / senders;
        runDue();
    }

    private void runDue() {
        while (tailsLeft > 0 && !waiting.isEmpty()) {
            Step step = waiting.remove();
            tailsLeft -= step.tails();
            step.handOver().run();
        }
    }
}
