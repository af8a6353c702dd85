package io.streamlift.node.replica;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Group;
import io.streamlift.node.log.Growth;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.row.Column;
import io.streamlift.node.row.RowIds;
import io.streamlift.node.row.RowTable;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Folds replicas that have come to rest into rows, unfolds them, and evicts rows.
 *
 * <p>A replica is a dozen objects, which the processor finds one miss after another and the collector must copy. A row is
 * none. It can only grow under its ballot (see {@link Rows}), and anything else that is asked of it unfolds it first. To all
 * other code that is an eviction followed by a load, so it obeys the same rules, but it needs no seal and no disk. See
 * journal/rows.md.
 */
public final class Folder {
    /** Folding and unfolding copy this much of the log at most, however often a stream changes form. */
    private static final int MAX_UNSEALED_BYTES = 8 << 10;

    /** Told of each unfolding, before anyone else sees the replica. */
    public interface Listener {
        /** {@code row} is the number that it had. */
        void unfolded(int row, Replica replica, @Nullable RowIds ids);
    }

    private final ShardContext shard;
    private final RowTable rows;
    private final WireWriter scratch = new WireWriter();
    private Listener listener = (_, _, _) -> {};

    /** Those that were listed since the last tick, and those that the next tick tries. The wait bounds how often one changes form. */
    private List<Replica> listed = new ArrayList<>();

    private List<Replica> due = new ArrayList<>();
    private int hand;
    private long roundBeganMillis;

    Folder(ShardContext shard) {
        this.shard = shard;
        this.rows = shard.cache.rows;
        roundBeganMillis = shard.nowMillis();
    }

    public void onUnfolded(Listener newListener) {
        listener = newListener;
    }

    void list(Replica replica) {
        if (!replica.listedToFold) {
            replica.listedToFold = true;
            listed.add(replica);
        }
    }

    void tick() {
        List<Replica> now = due;
        due = listed;
        listed = new ArrayList<>();
        shard.cache.prefetcher().fetch(now);
        for (Replica replica : now) {
            replica.listedToFold = false;
            if (!replica.isEvicted()
                    && !fold(replica)
                    && (replica.pins > 0 || !shard.journal.isDurable(replica.lastBatch))) {
                list(replica);
            }
        }
        visitRows(Math.ceilDiv(rows.size(), ReplicaCache.TICKS_PER_ROUND), false);
        rows.shrink();
    }

    /** Folds the replica if it may be, and says whether it did. */
    boolean fold(Replica replica) {
        Role role = replica.role();
        RowIds ids = role == null ? null : role.idsAtRest();
        ReplicaState state = replica.state();
        StreamLog log = state.log();
        boolean idle = (role == null || ids != null)
                && replica.isAllInItsState()
                && shard.journal.isDurable(replica.lastBatch)
                && log.unsealedBytes() <= MAX_UNSEALED_BYTES;
        Group group = idle ? state.groupAtRest() : null;
        if (group == null || !mayBeRow(state, group)) {
            return false;
        }
        check(ids == null || group.ballot().node() == shard.self(), "only a leader has ids", state.stream(), group);
        state.write(scratch);
        shard.cache.remove(replica);
        int row = rows.add(state.stream(), group, scratch, ids);
        Point committed = log.committed();
        rows.set(row, Column.END, log.last().position());
        rows.set(
                row,
                Column.COMMITTED,
                committed.ballot().equals(group.ballot()) ? committed.position() : Growth.NOT_COMMITTED);
        rows.set(row, Column.VERSION, state.version());
        rows.set(row, Column.IN_SYNC, state.isInSync() ? 1 : 0);
        rows.set(row, Column.BIRTH_OFFSET, state.births().marks().getLast().offsetMillis());
        rows.set(row, Column.EXPIRED_BELOW, state.expiredBelow());
        rows.set(row, Column.LAST_BATCH, replica.lastBatch);
        rows.set(row, Column.USED_AT_MILLIS, replica.usedAtMillis);
        shard.sealer.folded(replica, row);
        shard.cache.accountRowIds(0, ids == null ? 0 : ids.sizeBytes());
        shard.stats.count(Stat.REPLICAS_FOLDED);
        return true;
    }

    /** P5: a row's answers name no peers that it needs. And it leads only under a ballot that could be resumed. */
    private boolean mayBeRow(ReplicaState state, Group group) {
        Ballot ballot = group.ballot();
        boolean resumable = ballot.boot() == shard.membership.boot()
                && state.log().committed().equals(state.log().last());
        return group.record().quorum().contains(shard.self())
                && shard.membership.requiredPeers(state).isEmpty()
                && (ballot.node() != shard.self() || resumable);
    }

    Replica unfold(int row, StreamName stream) {
        RowIds ids = rows.ids(row);
        long lastBatch = rows.get(row, Column.LAST_BATCH);
        long usedAtMillis = rows.get(row, Column.USED_AT_MILLIS);
        long dirtyPlace = rows.get(row, Column.DIRTY_PLACE);
        long unsealedBytes = rows.get(row, Column.UNSEALED_BYTES);
        Replica replica = new Replica(rows.take(row, stream));
        replica.lastBatch = lastBatch;
        replica.usedAtMillis = usedAtMillis;
        replica.dirtyPlace = dirtyPlace;
        replica.unsealedBytes = unsealedBytes;
        shard.cache.accountRowIds(ids == null ? 0 : ids.sizeBytes(), 0);
        listener.unfolded(row, replica, ids);
        shard.cache.add(replica);
        shard.sealer.unfolded(replica);
        return replica;
    }

    /** Some steps of a clock like that of the cache. */
    void visitRows(int count, boolean underPressure) {
        for (int left = Math.min(count, rows.size()); left > 0; left--) {
            int row = rows.next(hand);
            if (row == RowTable.NONE) {
                row = rows.next(0);
                roundBeganMillis = shard.cache.tickMillis();
            }
            hand = row + 1;
            visit(row, underPressure);
        }
    }

    private void visit(int row, boolean underPressure) {
        long now = shard.cache.tickMillis();
        long usedAtMillis = rows.get(row, Column.USED_AT_MILLIS);
        boolean clean = rows.get(row, Column.DIRTY_PLACE) == DirtyQueue.CLEAN;
        boolean goes = clean && usedAtMillis <= (underPressure ? roundBeganMillis : now - ReplicaCache.IDLE_MILLIS);
        RowIds ids = rows.ids(row);
        if (ids != null) {
            long before = ids.sizeBytes();
            ids.forgetExpired(shard.clock.judgedAt(now));
            boolean shrink = now - usedAtMillis > Replica.COLD_MILLIS
                    && (underPressure || shard.idBudget.isTight())
                    && ids.sizeBytes() > IdBudget.EXEMPT_BYTES;
            shard.cache.accountRowIds(before, goes || shrink ? 0 : ids.sizeBytes());
            if (shrink) {
                rows.dropIds(row);
            }
        }
        if (goes) {
            rows.remove(row, rows.stream(row));
            shard.stats.count(Stat.REPLICAS_EVICTED);
        }
    }
}
