package io.streamlift.node.dedup;

import io.streamlift.node.replica.Replica;
import org.jspecify.annotations.Nullable;

/**
 * Brings a replica's {@link RecentIds} up to date with its log, one {@link IdLoader} after another. It passes from a follower to a
 * leader and back with whatever load is under way, so a change of leader never has an id read twice.
 *
 * <p>It relies only on ids that were committed when they were entered. Those hold under any later ballot, unless the stream is recovered
 * by force. The table may have others, which a new leader has since cut from the log. They cost a search in vain at worst.
 */
final class IdGatherer {
    /** Whoever holds the gatherer when a load ends. */
    interface Listener {
        void loaded();

        void failed(String reason);
    }

    private final DedupContext shard;
    private final Replica replica;
    private final RecentIds ids;
    private final int recoveryEpoch;

    /** The table has every recent id below this position. */
    private long knownBelow;

    private @Nullable IdLoader running;
    private Listener listener;

    /** Starts with no ids. */
    IdGatherer(DedupContext shard, Replica replica, Listener listener) {
        this(shard, replica, new RecentIds(shard.idBudget, 0, shard.turn.nowNanos()), 0, listener);
    }

    /** Starts with a leader's table, which was in step with the log when that was committed up to {@code knownBelow}. */
    IdGatherer(DedupContext shard, Replica replica, RecentIds ids, long knownBelow, Listener listener) {
        this.shard = shard;
        this.replica = replica;
        this.ids = ids;
        this.knownBelow = knownBelow;
        this.listener = listener;
        recoveryEpoch = replica.record().recovery().epoch();
    }

    IdGatherer passTo(Listener holder) {
        listener = holder;
        return this;
    }

    /**
     * Enters the ids up to a position that is not below the commit point, and says whether the table now has them all. If not, a load is
     * under way, and this must be called again once that has ended.
     *
     * @param hurry whether appends wait for them. If none do, the loop is spared long turns
     */
    boolean gather(long end, boolean hurry) {
        IdLoader loader = running;
        if (loader == null) {
            long committed = replica.log().committed().position();
            loader = new IdLoader(shard, replica, ids, knownBelow, end);
            if (loader.isComplete()) {
                knownBelow = committed;
                return true;
            }
            running = loader;
            loader.start(
                    hurry,
                    () -> {
                        running = null;
                        knownBelow = committed;
                        listener.loaded();
                    },
                    reason -> listener.failed(reason));
        } else if (hurry) {
            loader.hurry();
        }
        return false;
    }

    RecentIds ids() {
        return ids;
    }

    boolean isLoading() {
        return running != null;
    }

    /** How many committed events it has yet to look at. */
    long lag() {
        return replica.log().committed().position() - knownBelow;
    }

    /** Whether what is left to do would hardly hold up an append. */
    boolean isNearlyComplete() {
        return lag() < shard.idBudget.manyIds();
    }

    /** Whether it has, or is still reading, more ids than another member could read unnoticed. */
    boolean hasMany() {
        return ids.areMany();
    }

    boolean holdsForReplica() {
        return replica.record().recovery().epoch() == recoveryEpoch;
    }

    void cancel() {
        if (running != null) {
            running.cancel();
        }
    }
}
