package io.streamlift.node.agent;

import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shards;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.SealedState;
import org.jspecify.annotations.Nullable;

/**
 * Goes round the replicas that storage lists as unsettled. This is how a replica that missed entries converges with no
 * new append, and how a move or a notice that was lost is made good: against state, not against notices.
 */
final class AntiEntropyScanner {
    private static final int PAGE = 128;
    private static final long PAGE_PAUSE_MILLIS = 10;
    private static final long PASS_PAUSE_MILLIS = 2_000;

    /** Passes that skip no stream follow a peer's return for this long, in case the first one's messages are lost. */
    private static final long THOROUGH_MILLIS = 15_000;

    private final Shards shards;
    private final ShardContext home;
    private long returnsSeen = -1;
    private long thoroughUntilMillis;
    private long dueMillis = Long.MIN_VALUE;
    private boolean sweeping;

    AntiEntropyScanner(Shards shards) {
        this.shards = shards;
        this.home = shards.home();
    }

    /** Begins a sweep if none is under way, and if one is due or the last report named trouble that may have ended. */
    void tick(NodeHealth reported) {
        reported.lagging().stream().forEach(home.peers.relays::neededForMember);
        boolean wanted = home.nowMillis() >= dueMillis
                || !reported.isProven()
                || reported.lagging().count(home.peers::takesEvents) > 0;
        if (sweeping || !wanted) {
            return;
        }
        sweeping = true;
        if (home.peers.returns() != returnsSeen) {
            returnsSeen = home.peers.returns();
            thoroughUntilMillis = home.nowMillis() + THOROUGH_MILLIS;
        }
        boolean thorough = home.nowMillis() < thoroughUntilMillis;
        shards.ask((shard, ready) -> shard.antiEntropy().beginSweep(ready), () -> page(null, thorough));
    }

    private void page(@Nullable StreamName after, boolean thorough) {
        home.storage.scanUnsettled(
                after,
                PAGE,
                states -> shards.share(
                        states,
                        SealedState::stream,
                        (shard, share, done) -> shard.antiEntropy().settle(share, thorough, done),
                        () -> {
                            StreamName resumeAfter = SealedState.resumeAfter(states, PAGE);
                            if (resumeAfter == null) {
                                finish();
                            } else {
                                home.host.schedule(PAGE_PAUSE_MILLIS, () -> page(resumeAfter, thorough));
                            }
                        }));
    }

    private void finish() {
        shards.tell(shard -> shard.antiEntropy().endSweep());
        sweeping = false;
        dueMillis = home.nowMillis() + PASS_PAUSE_MILLIS;
    }
}
