package io.streamlift.node.background;

import io.streamlift.node.clock.AgeClock;
import io.streamlift.node.outbox.RegistryClient;
import io.streamlift.node.replica.MoveBackoff;
import io.streamlift.node.replica.ReplicatingContext;
import io.streamlift.node.replica.RetentionProposals;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.replica.TimeSearch;
import io.streamlift.storage.ShardStorage;

/** All that the work that no client waits for may use of the shard. */
public final class BackgroundContext extends ReplicatingContext {
    final ShardStorage storage;
    final AgeClock clock;
    final RegistryClient registryClient;
    final RetentionProposals proposals;
    final TimeSearch.Starter timeSearch;
    final MoveBackoff setbacks;

    public BackgroundContext(ShardContext whole) {
        super(whole);
        storage = whole.storage;
        clock = whole.clock;
        registryClient = whole.registryClient;
        proposals = whole.proposals;
        timeSearch = whole.timeSearch;
        setbacks = whole.setbacks;
    }
}
