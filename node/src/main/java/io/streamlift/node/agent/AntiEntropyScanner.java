package io.streamlift.node.agent;

import io.streamlift.node.background.AntiEntropy;
import io.streamlift.node.loop.Passes;
import io.streamlift.node.loop.Recurring;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shards;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.storage.SealedState;
import java.util.List;

/**
 * Goes round the replicas that storage lists as unsettled. This is how a replica that missed entries converges with no
 * new append, and how a move or a notice that was lost is made good: against state, not against notices.
 */
final class AntiEntropyScanner {
    private static final int PAGE = 128;
    private static final long PAGE_PAUSE_MILLIS = 10;
    private static final long PASS_PAUSE_MILLIS = 2_000;

    /** The least pause grows by this much with each step of the peers' slowness, and is nothing among healthy machines. */
    private static final long PAUSE_WHEN_LATE_MILLIS = 1_000;

    private final Shards shards;
    private final ShardContext home;
    private final Recurring sweeps;
    private final long thoroughUntilMillis;
    private long dueMillis = Long.MIN_VALUE;
    private long earliestMillis = Long.MIN_VALUE;

    AntiEntropyScanner(Shards shards, Passes passes) {
        sweeps = passes.add("the sweep of unsettled replicas", Stat.SWEEP_PASS_SECONDS);
        this.shards = shards;
        this.home = shards.home();
        thoroughUntilMillis = home.nowMillis() + AntiEntropy.THOROUGH_MILLIS;
    }

    /** Begins a sweep if none is under way, and if one is due or the last report named trouble that may have ended. */
    void tick(NodeHealth reported) {
        reported.lagging().stream().forEach(home.peers.relays::neededForMember);
        boolean wanted = home.nowMillis() >= dueMillis
                || !reported.isProven()
                || reported.lagging().count(home.peers::takesEvents) > 0;
        if (sweeps.isUnderWay() || !wanted || home.nowMillis() < earliestMillis) {
            return;
        }
        boolean thorough = home.nowMillis() < thoroughUntilMillis;
        var scan = new StateScan(
                home.storage::scanUnsettled,
                PAGE,
                PAGE_PAUSE_MILLIS,
                (states, done) -> settle(states, thorough, done),
                last -> last.endPass(this::finish));
        sweeps.begin(attempt ->
                shards.ask((shard, ready) -> shard.antiEntropy().beginSweep(ready), () -> attempt.next(0, scan)));
    }

    private void settle(List<SealedState> states, boolean thorough, Runnable done) {
        shards.share(
                states,
                SealedState::stream,
                (shard, share, shared) -> shard.antiEntropy().settle(share, thorough, shared),
                done);
    }

    private void finish() {
        shards.tell(shard -> shard.antiEntropy().endSweep());
        dueMillis = home.nowMillis() + PASS_PAUSE_MILLIS;
        earliestMillis = home.nowMillis() + (long) (PAUSE_WHEN_LATE_MILLIS * (home.peers.slowness() - 1));
    }
}
