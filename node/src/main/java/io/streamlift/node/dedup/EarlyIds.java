package io.streamlift.node.dedup;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.Role;
import io.streamlift.node.replica.Sealer;
import io.streamlift.node.row.RowRole;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * The role of the node that would lead a long stream next: it gathers the recent ids while it only follows. A hot stream
 * has a million, and its appends would otherwise wait for all of them after a move, a failover or a handing back. See
 * journal/recent-ids.md.
 *
 * <p>Only committed events are read, so the ids hold under any later ballot, unless the stream is recovered by force.
 */
public final class EarlyIds implements Role {
    /** Ids that have not been added to for this long are few, or their handover is not coming. */
    private static final long KEEP_MILLIS = 60_000;

    /** A stream is hot if it has had this many events since its last seal. */
    private static final int HOT_EVENTS = 128;

    /** More are gathered whenever this many have been committed. */
    private static final int STEP_EVENTS = 512;

    private final DedupContext shard;
    private final Replica replica;
    private final int recoveryEpoch;
    private long gatheredMillis;

    /** The last load that was completed, and the one that is adding to it. */
    private @Nullable IdLoader complete;

    private @Nullable IdLoader running;

    private EarlyIds(DedupContext shard, Replica replica) {
        this.shard = shard;
        this.replica = replica;
        recoveryEpoch = replica.record().recovery().epoch();
        replica.setRole(this);
    }

    /** Begins or goes on if that is due, after the replica has been sent a piece of its leader's log. */
    public static void followed(DedupContext shard, Replica replica, LogSlice piece) {
        if (replica.role() instanceof EarlyIds early) {
            early.gatherIfDue();
        } else if (replica.role() == null
                && replica.state().copyBytes() >= Sealer.LONG_BYTES
                && piece.end().isAfter(piece.committed())
                && piece.end().equals(replica.log().last())
                && isNextToLead(shard, replica)) {
            new EarlyIds(shard, replica).gather();
        }
    }

    /** The member that keeps the ids of a hot stream, or {@link NodeList#NOBODY}. It is also the one that clients try after a failure. */
    public static int nextInLine(StreamRecord record, int leader) {
        return record.quorum().first(member -> member != leader);
    }

    /** A failover is less sure to come than the end of a move, so it gets only memory that is to spare, and only for a hot stream. */
    private static boolean isNextToLead(DedupContext shard, Replica replica) {
        StreamRecord record = replica.record();
        if (record.isMoving()) {
            return record.next().get(0) == shard.self();
        }
        StreamLog log = replica.log();

        return log.last().position() - log.memoryStart() >= HOT_EVENTS
                && nextInLine(record, replica.state().promised().node()) == shard.self()
                && shard.idBudget.hasRoomToSpare();
    }

    private void gatherIfDue() {
        if (complete != null
                && running == null
                && replica.log().committed().position() - complete.end() >= STEP_EVENTS) {
            if (replica.record().isMoving() || shard.idBudget.hasRoomToSpare()) {
                complete.ids().forgetExpired(shard.clock.judged());
                gather();
            } else {
                giveUp();
            }
            shard.cache.account(replica);
        }
    }

    private void gather() {
        gatheredMillis = shard.nowMillis();
        IdLoader loader = new IdLoader(shard, replica, replica.log().committed().position(), complete);
        Runnable completed = () -> {
            complete = loader;
            running = null;
        };
        running = loader;
        if (loader.isComplete()) {
            completed.run();
        } else {
            loader.start(completed, _ -> giveUp());
        }
    }

    /** The last load that is complete, if it still holds for the replica. It is given only once. */
    @Nullable
    IdLoader take() {
        IdLoader taken = replica.record().recovery().epoch() == recoveryEpoch ? complete : null;
        giveUp();
        return taken;
    }

    @Override
    public void evicted() {
        giveUp();
    }

    private void giveUp() {
        if (running != null) {
            running.cancel();
        }
        running = null;
        complete = null;
    }

    @Override
    public void recordChanged(StreamRecord record) {
        if (!record.quorum().contains(shard.self()) || record.isMoving()) {
            end();
        }
    }

    @Override
    public void deposed(Ballot ballot) {}

    @Override
    public boolean tidy(long nowMillis, boolean shrink) {
        boolean ended = shrink || nowMillis - gatheredMillis > KEEP_MILLIS;
        boolean moving = replica.record().isMoving();
        if (ended) {
            giveUp();
        }
        // While the move lasts it stays, so that no second load begins.
        if (ended && !moving) {
            end();
        }
        return ended || !moving;
    }

    @Override
    public boolean onlyFollows() {
        return true;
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
        IdLoader loader = running == null ? complete : running;
        return loader == null ? 0 : loader.ids().sizeBytes();
    }

    private void end() {
        giveUp();
        replica.setRole(null);
    }
}
