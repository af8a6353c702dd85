package io.streamlift.node.dedup;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.Role;
import io.streamlift.node.replica.Sealer;
import io.streamlift.node.row.RowRole;
import io.streamlift.protocol.cluster.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * The role of a follower that keeps a stream's recent ids, because it may lead next. A hot stream has a million, and its appends would
 * otherwise wait for all of them at each change of leader. See journal/recent-ids.md.
 *
 * <p>An heir gathers them whatever that costs. The other followers of a hot stream, its last leader among them, keep them for a
 * failover, and only in memory that is to spare.
 */
public final class EarlyIds implements Role, IdGatherer.Listener {
    /** Ids that have not been added to for this long are few, or their handover is not coming. */
    private static final long KEEP_MILLIS = 60_000;

    /** A follower counts as an heir for this long after it was last asked to get ready. */
    private static final long HEIR_MILLIS = 10_000;

    /** Or for this long, if the node's own streams may be refused for want of the room. A leader that still wants it asks more often. */
    private static final long HEIR_WHILE_TIGHT_MILLIS = 500;

    private static final long WATCH_MILLIS = 250;

    /** A load that has failed is not begun again for this long. */
    private static final long RETRY_MILLIS = 10_000;

    /** A stream is hot if it has had this many events since its last seal. */
    private static final int HOT_EVENTS = 128;

    /** More are gathered whenever this many have been committed. */
    private static final int STEP_EVENTS = 512;

    /** How far an heir is with its ids. */
    public enum Readiness {
        READY,
        GATHERING,

        /** It has no room for them, or its history is damaged. */
        UNABLE
    }

    private final DedupContext shard;
    private final Replica replica;
    private long gatheredMillis;
    private long askedMillis = Long.MIN_VALUE;
    private long retryMillis = Long.MIN_VALUE;
    private boolean isEvicted;

    /** Null once it has been given up. The role stays for a while, so that the next piece does not begin another load. */
    private @Nullable IdGatherer gatherer;

    private EarlyIds(DedupContext shard, Replica replica) {
        this.shard = shard;
        this.replica = replica;
        gatheredMillis = shard.nowMillis();
        shard.host.schedule(WATCH_MILLIS, this::watchMemory);
    }

    /** Begins or goes on if that is due, after the replica has been sent a piece of its leader's log. */
    public static void followed(DedupContext shard, Replica replica, LogSlice piece) {
        if (replica.role() instanceof EarlyIds early) {
            early.gatherIfDue();
        } else if (replica.role() == null
                && replica.state().copyBytes() >= Sealer.LONG_BYTES
                && piece.end().isAfter(piece.committed())
                && piece.end().equals(replica.log().last())
                && mayLeadNext(shard, replica)) {
            begin(shard, replica).gather(false);
        }
    }

    /**
     * Has a follower gather the ids as an heir. The replica must not have a leader's role.
     *
     * @param hurry whether the stream is suffering under its present leader
     */
    public static Readiness prepare(DedupContext shard, Replica replica, boolean hurry) {
        if (replica.log().last().position() - replica.log().floor() < shard.idBudget.manyIds()) {
            return Readiness.READY;
        }
        return (replica.role() instanceof EarlyIds early ? early : begin(shard, replica)).prepare(hurry);
    }

    /** The role of a leader that steps down with a table that is in step with its log, or null if that is not worth keeping. */
    public static @Nullable EarlyIds keeping(DedupContext shard, Replica replica, RecentIds ids) {
        if (!ids.areMany()) {
            return null;
        }
        EarlyIds early = new EarlyIds(shard, replica);
        early.gatherer =
                new IdGatherer(shard, replica, ids, replica.log().committed().position(), early);
        return early;
    }

    static EarlyIds continuing(DedupContext shard, Replica replica, IdGatherer gatherer) {
        EarlyIds early = new EarlyIds(shard, replica);
        early.gatherer = gatherer.passTo(early);
        return early;
    }

    private static EarlyIds begin(DedupContext shard, Replica replica) {
        EarlyIds early = new EarlyIds(shard, replica);
        replica.setRole(early);
        return early;
    }

    private static boolean mayLeadNext(DedupContext shard, Replica replica) {
        StreamLog log = replica.log();
        return isHeirOfMove(shard, replica.record())
                || (log.last().position() - log.memoryStart() >= HOT_EVENTS
                        && replica.record().lists(shard.self())
                        && shard.idBudget.hasRoomToSpare());
    }

    private static boolean isHeirOfMove(DedupContext shard, StreamRecord record) {
        return record.isMoving() && record.next().get(0) == shard.self();
    }

    private Readiness prepare(boolean hurry) {
        askedMillis = shard.nowMillis();
        if (shard.nowMillis() < retryMillis) {
            return Readiness.UNABLE;
        }
        gatheredMillis = shard.nowMillis();
        if (gatherer == null || gatherer.lag() > 0) {
            gather(hurry);
        }
        return gatherer != null && gatherer.isNearlyComplete() ? Readiness.READY : Readiness.GATHERING;
    }

    private void gatherIfDue() {
        IdGatherer current = gatherer;
        if (current == null || current.isLoading() || current.lag() < STEP_EVENTS) {
            return;
        }
        if (isHeir(HEIR_MILLIS) || shard.idBudget.hasRoomToSpare()) {
            current.ids().forgetExpired(shard.clock.judged());
            gather(false);
        } else {
            giveUp();
            shard.cache.account(replica);
        }
    }

    private boolean isHeir(long askedWithinMillis) {
        return askedMillis > shard.nowMillis() - askedWithinMillis || isHeirOfMove(shard, replica.record());
    }

    /** The budget is the whole node's, and a stream with few appends would seldom look at it. The timer ends with the role. */
    private void watchMemory() {
        if (gatherer != null && shard.idBudget.isTight() && !isHeir(HEIR_WHILE_TIGHT_MILLIS)) {
            giveUp();
            shard.cache.account(replica);
        }
        if (!isEvicted && equals(replica.role())) {
            shard.host.schedule(WATCH_MILLIS, this::watchMemory);
        }
    }

    private void gather(boolean hurry) {
        gatheredMillis = shard.nowMillis();
        if (gatherer == null) {
            gatherer = new IdGatherer(shard, replica, this);
        }
        var _ = gatherer.gather(replica.log().committed().position(), hurry);
        shard.cache.account(replica);
    }

    @Override
    public void loaded() {
        gatheredMillis = shard.nowMillis();
    }

    @Override
    public void failed(String reason) {
        retryMillis = shard.nowMillis() + RETRY_MILLIS;
        giveUp();
        shard.cache.account(replica);
    }

    /** What it has gathered, with any load that is under way. It is given only once. */
    @Nullable
    IdGatherer take() {
        IdGatherer taken = gatherer;
        gatherer = null;
        return taken;
    }

    @Override
    public void evicted() {
        isEvicted = true;
        giveUp();
    }

    private void giveUp() {
        if (gatherer != null) {
            gatherer.cancel();
            gatherer = null;
        }
    }

    /** The log of a node outside the quorum is dropped with every new record. */
    @Override
    public void recordChanged(StreamRecord record) {
        if (!record.quorum().contains(shard.self()) || gatherer == null || !gatherer.holdsForReplica()) {
            end();
        }
    }

    @Override
    public void deposed(Ballot ballot) {}

    @Override
    public boolean tidy(long nowMillis, boolean shrink) {
        boolean loading = gatherer != null && gatherer.isLoading();
        boolean ended = shrink || (!loading && nowMillis - gatheredMillis > KEEP_MILLIS);
        boolean moving = replica.record().isMoving();
        if (ended) {
            giveUp();
        }
        // While the move lasts it stays, so that no second load begins unasked.
        if (ended && !moving) {
            end();
        }
        return ended || !(moving || loading);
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
        return gatherer == null ? 0 : gatherer.ids().sizeBytes();
    }

    private void end() {
        giveUp();
        replica.setRole(null);
    }
}
