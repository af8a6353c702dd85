package io.streamlift.node.replica;

import io.streamlift.node.log.Ballot;

/** Says what one shard's disk can still take: whether it is full, or has fallen behind. */
public final class DiskPressure {
    private static final long MAX_JOURNAL_BACKLOG_BYTES = 32 << 20;

    /** One read that hangs must not keep peers from ever sending again what was lost. */
    private static final int MAX_ANSWER_WAIT_MILLIS = 1_000;

    private final ShardContext shard;
    private boolean diskIsNearlyFull;

    DiskPressure(ShardContext shard) {
        this.shard = shard;
    }

    public void setNearlyFull(boolean nearlyFull) {
        diskIsNearlyFull = nearlyFull;
    }

    /**
     * Whether a replica's events must be turned away. A new copy is refused by the node that would hold it, since the registry
     * calls a move off only when it next lists it, and by then thousands may have filled the disk. Under a joint ballot
     * it is too late, since appends depend on the copy.
     */
    public boolean hasNoRoomFor(Replica replica, Ballot ballot) {
        return isBehind(replica)
                || (diskIsNearlyFull
                        && !ballot.joint()
                        && !replica.record().quorum().contains(shard.self()));
    }

    public boolean hasRoomForAppends() {
        return shard.storage.hasRoomForAppends(shard.journal.backlogBytes());
    }

    public boolean hasRoomForReplication() {
        return shard.storage.hasRoomForReplication(shard.journal.backlogBytes());
    }

    /** For how long any answer to a peer may have been waiting for a flush or a load. */
    public int answerWaitMillis() {
        return (int)
                Math.min(MAX_ANSWER_WAIT_MILLIS, shard.journal.waitNanos() / 1_000_000 + shard.cache.loadWaitMillis());
    }

    /** How long a write has lately taken: the flush under way, and its own. One stall counts for little. */
    public long writeMillis() {
        long waitMillis = Math.max(shard.journal.lastWaitMillis(), shard.journal.waitNanos() / 1_000_000);
        return Math.max(Math.min(waitMillis, 2L * MAX_ANSWER_WAIT_MILLIS), 2L * shard.journal.usualFlushMillis());
    }

    /**
     * Whether the disk has fallen so far behind that clients' appends should be turned away. That comes well before leaders'
     * entries are, since an append that is refused costs nothing, and an entry that is dropped must be caught up with.
     */
    public boolean isBehindForAppends() {
        return isBehind() || shard.sealer.isNearlyOverloaded();
    }

    /** Whether the disk has fallen so far behind that new events should be turned away. */
    public boolean isBehind() {
        return shard.journal.backlogBytes() > MAX_JOURNAL_BACKLOG_BYTES || shard.sealer.isOverloaded();
    }

    /** The same for one stream, which alone may have only a part of what the shard may. */
    public boolean isBehind(Replica replica) {
        return isBehind() || shard.sealer.isBehindOn(replica);
    }
}
