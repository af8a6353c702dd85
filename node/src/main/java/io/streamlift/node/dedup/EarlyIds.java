package io.streamlift.node.dedup;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.Role;
import io.streamlift.node.replica.Sealer;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.row.RowRole;
import io.streamlift.protocol.cluster.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * The role of a sync node that is about to lead a long stream: it gathers the recent ids while it only follows. A hot stream
 * has a million, and its appends would otherwise wait for all of them at the handover. See journal/recent-ids.md.
 *
 * <p>Only committed events are read, so the ids hold under any later ballot, unless the stream is recovered by force.
 */
public final class EarlyIds implements Role {
    /** By then the handover is not coming. */
    private static final long KEEP_MILLIS = 60_000;

    private final Replica replica;
    private final int self;
    private final int recoveryEpoch;
    private final long beganMillis;

    /** Null once the ids have been taken or given up. */
    private @Nullable IdLoader loader;

    private boolean complete;

    private EarlyIds(ShardContext shard, Replica replica) {
        this.replica = replica;
        self = shard.self();
        recoveryEpoch = replica.record().recovery().epoch();
        beganMillis = shard.nowMillis();
    }

    /** Begins if the replica is to lead after its move, and has just caught up with the events that the piece brought. */
    public static void beginIfDue(ShardContext shard, Replica replica, LogSlice piece) {
        StreamRecord record = replica.record();
        StreamLog log = replica.log();
        if (replica.role() == null
                && record.isMoving()
                && record.next().get(0) == shard.self()
                && replica.state().copyBytes() >= Sealer.LONG_BYTES
                && piece.end().isAfter(piece.committed())
                && piece.end().equals(log.last())) {
            EarlyIds early = new EarlyIds(shard, replica);
            IdLoader loader = new IdLoader(shard, replica, log.committed().position(), null);
            early.loader = loader;
            early.complete = loader.isComplete();
            replica.setRole(early);
            if (!early.complete) {
                loader.start(() -> early.complete = true, _ -> early.giveUp());
            }
        }
    }

    /** The load if it is complete, and still holds for the replica. It is given only once. */
    @Nullable
    IdLoader take() {
        IdLoader taken = complete && replica.record().recovery().epoch() == recoveryEpoch ? loader : null;
        giveUp();
        return taken;
    }

    @Override
    public void evicted() {
        giveUp();
    }

    private void giveUp() {
        if (loader != null) {
            loader.cancel();
            loader = null;
        }
    }

    @Override
    public void recordChanged(StreamRecord record) {
        if (!record.quorum().contains(self) || record.isMoving()) {
            end();
        }
    }

    @Override
    public void deposed(Ballot ballot) {}

    @Override
    public boolean tidy(long nowMillis, boolean shrink) {
        boolean ended = shrink || nowMillis - beganMillis > KEEP_MILLIS;
        if (ended) {
            giveUp();
        }
        // While the move lasts it stays, so that no second load begins.
        if (ended && !replica.record().isMoving()) {
            end();
        }
        return ended;
    }

    @Override
    public boolean isAtRest() {
        return false;
    }

    @Override
    public RowRole fold() {
        throw new IllegalStateException("a role that is not at rest");
    }

    @Override
    public long sizeBytes() {
        return idBytes();
    }

    @Override
    public long idBytes() {
        return loader == null ? 0 : loader.ids().sizeBytes();
    }

    private void end() {
        giveUp();
        replica.setRole(null);
    }
}
