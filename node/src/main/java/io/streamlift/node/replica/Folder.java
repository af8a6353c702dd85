package io.streamlift.node.replica;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.node.log.Announced;
import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Group;
import io.streamlift.node.log.Growth;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.row.Column;
import io.streamlift.node.row.OptionalColumn;
import io.streamlift.node.row.RowRole;
import io.streamlift.node.row.RowTable;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayDeque;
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
    static final int MAX_UNSEALED_BYTES = 8 << 10;

    private static final int FOLDS_PER_TURN = 32;

    /** A tick's replicas beyond the first few are taken in this many steps, which end before the next tick. */
    private static final int STEPS = 11;

    private static final int STEP_MILLIS = 4;
    private static final int FOLDS_AT_TICK = 16;

    /** Told of each unfolding, before anyone else sees the replica. */
    public interface Listener {
        /** The row is removed once this returns. */
        void unfolded(int row, Replica replica, @Nullable RowRole role);
    }

    private final ShardContext shard;
    private final RowTable rows;
    private final IdleAllowance allowance;
    private final WireWriter scratch = new WireWriter();
    private Listener listener = (_, _, _) -> {};

    /** Each waits for one whole tick, which bounds how often a stream changes form. */
    private final ArrayDeque<Replica> listed = new ArrayDeque<>();

    /** How many of the first were listed before the last tick, and before the one before. */
    private int ripe;

    private int due;

    /** How many of those that are due the last tick put off, and when that was. */
    private int putOff;

    private long tickedMillis;
    private int hand;
    private long roundBeganMillis;

    Folder(ShardContext shard) {
        this.shard = shard;
        this.rows = shard.cache.rows;
        roundBeganMillis = shard.nowMillis();
        allowance = new IdleAllowance(shard.stats, roundBeganMillis);
    }

    public void onUnfolded(Listener newListener) {
        listener = newListener;
    }

    /** A stream that is moving cannot come to rest before its record changes, which lists it again. */
    void list(Replica replica) {
        if (!replica.listedToFold && !replica.record().isMoving()) {
            replica.listedToFold = true;
            listed.add(replica);
        }
    }

    void tick() {
        putOff = Math.max(0, ripe - due - FOLDS_AT_TICK);
        tickedMillis = shard.nowMillis();
        due = ripe;
        ripe = listed.size();
        if (due > 0) {
            shard.turn.open();
        }
        allowance.tick(shard.cache.tickMillis());
        visitRows(Math.ceilDiv(rows.size(), ReplicaCache.TICKS_PER_ROUND), false);
        rows.shrink();
    }

    /** Tries a few of those that are due. A wave brings hundreds with each tick, and appends must not wait for them all. */
    void flush() {
        int later = due == 0 ? 0 : stillPutOff();
        if (due <= later) {
            return;
        }
        List<Replica> next = new ArrayList<>(FOLDS_PER_TURN);
        for (; due > later && next.size() < FOLDS_PER_TURN; due--, ripe--) {
            next.add(listed.remove());
        }
        shard.cache.prefetcher().fetch(next);
        for (Replica replica : next) {
            replica.listedToFold = false;
            if (!replica.isEvicted()
                    && !fold(replica)
                    && (replica.pins > 0 || !shard.journal.isDurable(replica.lastBatch))) {
                list(replica);
            }
        }
        if (due > later) {
            shard.turn.open();
        }
    }

    /** It opens no turn for them. A loop that has none has no appends to spare either, and takes them all at its next tick. */
    private int stillPutOff() {
        long stepsLeft = Math.max(0, STEPS - (shard.nowMillis() - tickedMillis) / STEP_MILLIS);
        return (int) (putOff * stepsLeft / STEPS);
    }

    /** Folds the replica if it may be, or lets a cold one go, and says whether it did either. */
    boolean fold(Replica replica) {
        if (ColdReplicas.release(shard, replica)) {
            return true;
        }
        Role role = replica.role();
        ReplicaState state = replica.state();
        StreamLog log = state.log();
        boolean idle = (role == null || role.isAtRest())
                && replica.isAllInItsState()
                && shard.journal.isDurable(replica.lastBatch)
                && log.unsealedBytes() <= MAX_UNSEALED_BYTES;
        Group group = idle ? state.groupAtRest() : null;
        if (group == null || !mayBeRow(state, group)) {
            return false;
        }
        check(role == null || group.ballot().node() == shard.self(), "only a leader has a role", state.stream(), group);
        state.write(scratch);
        RowRole kept = role == null ? null : role.fold();
        shard.cache.remove(replica);
        int row = rows.add(state.stream(), group, scratch, kept);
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
        rows.set(row, Column.OPEN_SLOT, Rows.NOT_OPEN);
        rows.set(row, Column.USED_AT_MILLIS, replica.usedAtMillis);
        Announced announced = state.announced();
        long position =
                announced.feed() == shard.membership.feed().id() ? announced.position() : OptionalColumn.OUTDATED;
        rows.announced.set(row, announced.exists() ? position : OptionalColumn.ABSENT);
        shard.sealer.folded(replica, row);
        shard.cache.accountRowIds(0, idBytesOf(kept));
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
        RowRole role = rows.role(row);
        long lastBatch = rows.get(row, Column.LAST_BATCH);
        long usedAtMillis = rows.get(row, Column.USED_AT_MILLIS);
        long dirtyPlace = rows.get(row, Column.DIRTY_PLACE);
        long unsealedBytes = rows.get(row, Column.UNSEALED_BYTES);
        Sealing sealing = shard.sealer.takeSealing(row);
        ReplicaState state = sealing == null ? rows.decodeState(row, stream) : sealing.state();
        state.grow(rows.takeGrowth(row));

        Replica replica = new Replica(state);
        if (sealing != null) {
            sealing.replica = replica;
            replica.pins++;
        }
        replica.lastBatch = lastBatch;
        replica.usedAtMillis = usedAtMillis;
        replica.dirtyPlace = dirtyPlace;
        replica.unsealedBytes = unsealedBytes;
        shard.cache.accountRowIds(idBytesOf(role), 0);
        listener.unfolded(row, replica, role);
        rows.remove(row, stream);
        shard.cache.add(replica);
        shard.sealer.unfolded(replica);
        return replica;
    }

    /** Unfolds every row that has tails. */
    public void unfoldTailed() {
        for (int row = rows.next(0); row != RowTable.NONE; row = rows.next(row + 1)) {
            RowRole role = rows.role(row);
            if (role != null && role.hasTails()) {
                unfold(row, rows.stream(row));
            }
        }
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
        RowRole role = rows.role(row);
        boolean unwanted = underPressure
                ? usedAtMillis <= roundBeganMillis
                : usedAtMillis <= now - ReplicaCache.IDLE_MILLIS && rows.size() > allowance.rows();
        boolean goes = unwanted
                && rows.get(row, Column.DIRTY_PLACE) == DirtyQueue.CLEAN
                && rows.get(row, Column.OPEN_SLOT) == Rows.NOT_OPEN
                && !shard.sealer.isSealing(row)
                && (role == null || !role.hasTails());
        if (role != null) {
            long before = role.idBytes();
            role.forgetExpired(shard.clock.judgedAt(now));
            if (now - usedAtMillis > Replica.COLD_MILLIS
                    && (underPressure || shard.idBudget.isTight())
                    && role.idBytes() > IdBudget.EXEMPT_BYTES) {
                rows.setRole(row, role.withoutIds());
            }
            shard.cache.accountRowIds(before, goes ? 0 : idBytesOf(rows.role(row)));
        }
        if (goes) {
            rows.remove(row, rows.stream(row));
            shard.stats.count(Stat.REPLICAS_EVICTED);
        }
    }

    private static long idBytesOf(@Nullable RowRole role) {
        return role == null ? 0 : role.idBytes();
    }
}
