package io.streamlift.node.dedup;

import io.streamlift.node.clock.AgeClock;
import io.streamlift.node.clock.UpgradeDoubts;
import io.streamlift.node.replica.IdBudget;
import io.streamlift.node.replica.LogReader;
import io.streamlift.node.replica.LoopContext;
import io.streamlift.node.replica.ReplicaCache;
import io.streamlift.node.replica.ShardContext;

/** All that the search for retries may use of the shard. */
public final class DedupContext extends LoopContext {
    final IdBudget idBudget;
    final AgeClock clock;
    final UpgradeDoubts upgrade;
    final ReplicaCache cache;
    final LogReader history;

    public DedupContext(ShardContext whole) {
        super(whole);
        idBudget = whole.idBudget;
        clock = whole.clock;
        upgrade = whole.upgrade;
        cache = whole.cache;
        history = whole.history;
    }
}
