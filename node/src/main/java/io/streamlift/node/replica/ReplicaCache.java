package io.streamlift.node.replica;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.memory.Claim;
import io.streamlift.node.memory.ShardMemory;
import io.streamlift.node.row.Column;
import io.streamlift.node.row.RowTable;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.SealedState;
import io.streamlift.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads replicas when they are wanted, and evicts those that have been idle or that memory is needed for.
 *
 * <p>A replica at rest is folded into a row (see {@link Folder}), and unfolded at once for whoever asks for it here. So a
 * stream has a row or a replica, never both, and only the path of appends need know of rows.
 *
 * <p>A replica may have a large <i>tail</i> of uncommitted events, which no seal frees. Such replicas are loaded a few at
 * a time, and are the first to be evicted. Only a leader can keep one in memory for long: see {@link #hasRoomForTail}.
 */
public final class ReplicaCache {
    private static final int REPLICA_OVERHEAD_BYTES = 420;
    static final long IDLE_MILLIS = 60_000;
    static final int TICKS_PER_ROUND = 400;
    private static final int VISITS_PER_STEP = 64;

    /** While nearly all replicas are in use or unsealed, searching harder would only slow those that free them. */
    private static final int FUTILE_STEPS_PER_TICK = 8;

    private static final int LOADS_PER_CALL = 128;

    // A load that needs no disk is made on the loop, which saves a turn and waking a thread. Beyond this many, one
    // waking serves
    // enough of them. Fewer may fail, since each of those starts a read.
    private static final int DIRECT_LOADS_PER_TURN = 64;
    private static final int DIRECT_MISSES_PER_TURN = 4;

    private static final int MAX_LOADS_PENDING = 20_000;
    private static final int MAX_ACTIONS_WAITING = 100_000;

    /** Eviction keeps the cache near its limit. If it falls behind, clients can load no more beyond this multiple. */
    private static final int HARD_LIMIT_FACTOR = 3;

    private static final long MIN_HARD_LIMIT_BYTES = 8 << 20;

    /** One stream's tail, at its largest. */
    private static final long MIN_TAIL_LIMIT_BYTES = 8 << 20;

    private final ShardStorage storage;
    private final Turn turn;
    private final Stats stats;
    private final ShardMemory.Meter replicaMeter;
    private final ShardMemory.Meter logMeter;
    private final long limitBytes;
    private final long tailLimitBytes;
    private final IdBudget idBudget;
    private final ReplicaTable replicas = new ReplicaTable();
    final RowTable rows;
    private final Prefetcher prefetcher;
    private final Map<StreamName, List<Consumer<Replica>>> loading = new HashMap<>();
    private final List<Replica> clock = new ArrayList<>();
    private final ArrayDeque<Long> loadsBeganMillis = new ArrayDeque<>();
    private final ArrayDeque<StreamName> largeToLoad = new ArrayDeque<>();
    private final Set<Replica> withTails = new LinkedHashSet<>();
    private List<StreamName> toLoad = new ArrayList<>();
    private @Nullable Folder folder;
    private boolean loadingLarge;
    private long tailBytes;
    private long sizeBytes;
    private long idBytes;

    /** The part of the size that is in large logs, which shrink when they are committed and sealed. */
    private long largeLogBytes;

    /** What large logs take beyond the events that the {@link Sealer} counts. */
    private long meteredLogBytes;

    private int actionsWaiting;
    private long tickMillis;
    private long roundBeganMillis;
    private int hand;
    private int futileSteps;
    private int loadsThisTurn;

    public ReplicaCache(
            ShardStorage storage, Turn turn, Stats stats, ShardMemory memory, long limitBytes, IdBudget idBudget) {
        this.replicaMeter = memory.meterResident(() -> totalBytes() - largeLogBytes);
        this.logMeter = memory.meterTransient(() -> meteredLogBytes);
        this.storage = storage;
        this.turn = turn;
        this.stats = stats;
        this.limitBytes = limitBytes;
        this.tailLimitBytes = Math.max(MIN_TAIL_LIMIT_BYTES, limitBytes / 2);
        this.idBudget = idBudget;
        this.tickMillis = turn.nowMillis();
        this.rows = new RowTable(limitBytes);
        this.prefetcher = new Prefetcher(replicas, rows);
    }

    /** Without this, no replica is ever folded. */
    void foldWith(Folder newFolder) {
        folder = newFolder;
    }

    /** The replica, if it is in memory. */
    public @Nullable Replica get(StreamName stream) {
        Replica replica = replicas.get(stream);
        int row = replica == null ? rows.find(stream) : RowTable.NONE;
        if (row != RowTable.NONE) {
            replica = requireNonNull(folder).unfold(row, stream);
            mayFoldSoon(replica);
        }
        if (replica != null) {
            replica.usedAtMillis = tickMillis;
        }
        return replica;
    }

    /** The replica, if it is in memory and not folded. This does not count as a use. */
    public @Nullable Replica peek(StreamName stream) {
        return replicas.get(stream);
    }

    /** About what a copy of the stream would take, or 0 if it is not in memory. This does not count as a use. */
    public long copyBytesIfCached(StreamName stream) {
        Replica replica = replicas.get(stream);
        if (replica != null) {
            return replica.state().copyBytes();
        }
        int row = rows.find(stream);
        return row == RowTable.NONE ? 0 : rows.decodeState(row, stream).copyBytes();
    }

    /** Whether the stream is in memory, and has changed since it was last sealed. This does not count as a use. */
    public boolean isDirty(StreamName stream) {
        Replica replica = replicas.get(stream);
        int row = rows.find(stream);
        return replica != null
                ? replica.isDirty()
                : row != RowTable.NONE && rows.get(row, Column.DIRTY_PLACE) != DirtyQueue.CLEAN;
    }

    /** Notes that the replica may be about to come to rest. */
    public void mayFoldSoon(Replica replica) {
        if (folder != null) {
            folder.list(replica);
        }
    }

    /** Storage has taken a seal of the replica. */
    void sealed(Replica replica) {
        account(replica);
        if (folder != null && !folder.fold(replica)) {
            folder.list(replica);
        }
    }

    /** When the latest tick was, which is as exactly as uses are timed. */
    long tickMillis() {
        return tickMillis;
    }

    /** Runs the action on the replica, now or once it is loaded. Actions on one stream keep their order. */
    public void with(StreamName stream, Consumer<Replica> action) {
        Replica replica = get(stream);
        if (replica != null) {
            action.accept(replica);
            return;
        }
        List<Consumer<Replica>> waiting = loading.get(stream);
        if (waiting == null) {
            loadsThisTurn++;
            turn.open();
            if (loadsThisTurn <= DIRECT_LOADS_PER_TURN && toLoad.size() < DIRECT_MISSES_PER_TURN) {
                byte[] state = storage.loadIfCached(stream);
                if (state == null || state.length > 0) {
                    stats.count(Stat.REPLICAS_LOADED_AT_ONCE);
                    action.accept(admit(stream, state));
                    return;
                }
            }
            waiting = new ArrayList<>(2);
            loading.put(stream, waiting);
            toLoad.add(stream);
            if (toLoad.size() == LOADS_PER_CALL) {
                startLoading();
            }
        }
        waiting.add(action);
        actionsWaiting++;
    }

    /** Starts this turn's loads, and makes room. */
    public void flush() {
        startLoading();
        if (tailBytes > tailLimitBytes) {
            evictIdleTails();
        }
        if (isOverLimit() && futileSteps < FUTILE_STEPS_PER_TICK) {
            int before = count();
            // One turn can load thousands, and eviction must outpace that.
            int visits = Math.max(VISITS_PER_STEP, 2 * loadsThisTurn);
            // Each form gives up its share, or the replicas that are in use would always go before the rows that are
            // not.
            visit(Math.min(Math.ceilDiv((long) visits * clock.size(), Math.max(1, before)), clock.size()), true);
            if (folder != null) {
                folder.visitRows(visits, true);
            }
            futileSteps += count() == before ? 1 : 0;
            turn.open();
        }
        if (rows.compact()) {
            turn.open();
        }
        loadsThisTurn = 0;
    }

    /** Loads the next few replicas whose states are large, unless the last few have yet to arrive. */
    void loadLarge() {
        if (!loadingLarge && !largeToLoad.isEmpty()) {
            loadingLarge = true;
            storage.loadLarge(largeToLoad.stream().limit(LOADS_PER_CALL).toList(), states -> {
                loadingLarge = false;
                for (byte[] state : states) {
                    loaded(largeToLoad.remove(), state);
                }
                turn.open();
            });
        }
    }

    public void tick() {
        tickMillis = turn.nowMillis();
        futileSteps = 0;
        visit(Math.ceilDiv(clock.size(), TICKS_PER_ROUND), false);
        if (folder != null) {
            folder.tick();
        }
        if (!logMeter.hasRoomFor(Claim.READS)) {
            evictIdleTails();
        }
        if (isOverLimit() || rows.compact()) {
            turn.open();
        }
        stats.set(Stat.CACHED_REPLICAS, count());
        stats.set(Stat.ROWS, rows.size());
        stats.set(Stat.CACHED_BYTES, totalBytes());
        stats.set(Stat.ID_BYTES, idBytes);
    }

    /** Takes note of a replica's present size. */
    public void account(Replica replica) {
        replica.checkCached();
        Role role = replica.role();
        long size = REPLICA_OVERHEAD_BYTES
                + replica.log().sizeBytes()
                + replica.state().creations().sizeBytes()
                + (role == null ? 0 : role.sizeBytes());
        sizeBytes += size - replica.accountedBytes;
        replica.accountedBytes = size;
        accountIds(replica, role == null ? 0 : role.idBytes(), role != null && role.onlyFollows());
        accountTail(replica, replica.log().uncommittedBytes());
        accountLog(replica, replica.log().sizeBytes());
    }

    /** Whether this node may lead the replica with a tail that is longer by that much. Followers need not ask. */
    public boolean hasRoomForTail(Replica replica, long addedBytes) {
        return (tailBytes - replica.accountedTailBytes <= tailLimitBytes && logMeter.hasRoomFor(Claim.REPLICATION))
                || replica.log().uncommittedBytes() + addedBytes <= SealedState.SMALL_BYTES;
    }

    public Prefetcher prefetcher() {
        return prefetcher;
    }

    /** Whether so many replicas are being loaded, or cannot be evicted, that no client should add to them. */
    public boolean isSwamped() {
        // Ids have a bound of their own, and one stream's must not keep others out.
        return loading.size() > MAX_LOADS_PENDING
                || actionsWaiting > MAX_ACTIONS_WAITING
                || !replicaMeter.hasRoomFor(Claim.LOADS)
                || totalBytes() - idBytes > Math.max(MIN_HARD_LIMIT_BYTES, HARD_LIMIT_FACTOR * limitBytes);
    }

    /** How long the oldest load has waited for the disk. */
    public long loadWaitMillis() {
        return loadsBeganMillis.isEmpty() ? 0 : turn.nowMillis() - loadsBeganMillis.element();
    }

    /** Those that are not folded. */
    public List<Replica> all() {
        return List.copyOf(clock);
    }

    /** Takes note that the ids of a row have changed in size. They are 0 bytes before it has any, and afterwards. */
    void accountRowIds(long beforeBytes, long afterBytes) {
        sizeBytes += afterBytes - beforeBytes;
        chargeIds(chargeFor(afterBytes) - chargeFor(beforeBytes));
    }

    private int count() {
        return replicas.size() + rows.size();
    }

    private boolean isOverLimit() {
        return totalBytes() > limitBytes || !replicaMeter.hasRoomFor(Claim.IDLE_REPLICAS);
    }

    private long totalBytes() {
        return sizeBytes + rows.sizeBytes();
    }

    private void accountIds(Replica replica, long bytes, boolean early) {
        if (early || replica.idsAreEarly) {
            idBudget.countAsEarly(
                    (early ? chargeFor(bytes) : 0) - (replica.idsAreEarly ? replica.accountedIdBytes : 0));
            replica.idsAreEarly = early;
        }
        chargeIds(chargeFor(bytes) - replica.accountedIdBytes);
        replica.accountedIdBytes = chargeFor(bytes);
    }

    private static long chargeFor(long bytesOfIds) {
        return bytesOfIds <= IdBudget.EXEMPT_BYTES ? 0 : bytesOfIds;
    }

    private void chargeIds(long bytes) {
        if (bytes != 0) {
            idBudget.charge(bytes);
            idBytes += bytes;
        }
    }

    private void accountLog(Replica replica, long bytes) {
        largeLogBytes += ifLarge(bytes) - replica.accountedLogBytes;
        replica.accountedLogBytes = ifLarge(bytes);
        meterLog(replica, bytes);
    }

    /** Takes note of the size of a replica's log. It costs less than {@link #account}, and must follow every write. */
    void meterLog(Replica replica, long bytes) {
        int metered = (int) Math.max(0, ifLarge(bytes) - replica.unsealedBytes);
        meteredLogBytes += metered - replica.meteredLogBytes;
        replica.meteredLogBytes = metered;
    }

    private static int ifLarge(long logBytes) {
        return logBytes <= SealedState.SMALL_BYTES ? 0 : Math.toIntExact(logBytes);
    }

    private void accountTail(Replica replica, long bytes) {
        long charged = bytes <= SealedState.SMALL_BYTES ? 0 : bytes;
        if (charged != replica.accountedTailBytes) {
            tailBytes += charged - replica.accountedTailBytes;
            replica.accountedTailBytes = charged;
            if (charged == 0) {
                withTails.remove(replica);
            } else {
                withTails.add(replica);
            }
        }
    }

    private void startLoading() {
        if (!toLoad.isEmpty()) {
            List<StreamName> streams = toLoad;
            toLoad = new ArrayList<>();
            Long beganMillis = turn.nowMillis();
            loadsBeganMillis.add(beganMillis);
            storage.load(streams, states -> {
                loadsBeganMillis.remove(beganMillis);
                for (int i = 0; i < streams.size(); i++) {
                    byte[] state = states.get(i);
                    if (state != null && state.length == 0) {
                        largeToLoad.add(streams.get(i));
                        turn.open();
                    } else {
                        loaded(streams.get(i), state);
                    }
                }
            });
        }
    }

    private void loaded(StreamName stream, byte @Nullable [] state) {
        Replica replica = admit(stream, state);
        for (Consumer<Replica> action : requireNonNull(loading.remove(stream))) {
            actionsWaiting--;
            action.accept(replica);
        }
    }

    private Replica admit(StreamName stream, byte @Nullable [] state) {
        stats.count(Stat.REPLICAS_LOADED);
        Replica replica = new Replica(ReplicaState.of(stream, state));
        replica.usedAtMillis = tickMillis;
        add(replica);
        mayFoldSoon(replica);
        return replica;
    }

    private void evictIdleTails() {
        withTails.stream().filter(replica -> isIdle(replica, false)).toList().forEach(this::evict);
    }

    private void visit(long count, boolean underPressure) {
        for (long left = count; left > 0 && !clock.isEmpty(); ) {
            if (hand == 0) {
                hand = clock.size();
                roundBeganMillis = tickMillis;
            }
            // The hand goes down, so that what fills the place of an evicted replica is new, or has had its visit.
            int from = (int) Math.max(0, hand - left);
            List<Replica> next = List.copyOf(clock.subList(from, hand));
            hand = from;
            left -= next.size();
            prefetcher.fetch(next);
            next.forEach(replica -> visit(replica, underPressure));
        }
    }

    /** One step of a clock: under pressure, a replica goes if it was not used since the hand began its round. */
    private void visit(Replica replica, boolean underPressure) {
        boolean shrink = replica.isCold(tickMillis) && (underPressure || idBudget.isTight());
        if (isIdle(replica, shrink)
                && replica.usedAtMillis <= (underPressure ? roundBeganMillis : tickMillis - IDLE_MILLIS)) {
            evict(replica);
        } else {
            account(replica);
            mayFoldSoon(replica);
        }
    }

    private boolean isIdle(Replica replica, boolean shrink) {
        Role role = replica.role();
        // The only target of a move acknowledges only while it knows its record to be fresh, which is not stored.
        Ballot promised = replica.state().promised();
        boolean needsFreshRecord = replica.recordIsFresh
                && replica.record().next().size() == 1
                && promised.node() != NodeList.NOBODY
                && promised.fits(replica.record());
        return (role == null || role.tidy(tickMillis, shrink))
                && !replica.isDirty()
                && replica.pins == 0
                && !needsFreshRecord;
    }

    void evict(Replica replica) {
        remove(replica);
        stats.count(Stat.REPLICAS_EVICTED);
    }

    void add(Replica replica) {
        replicas.add(replica);
        replica.clockPlace = clock.size();
        clock.add(replica);
        account(replica);
    }

    void remove(Replica replica) {
        replicas.remove(replica);
        Replica last = clock.removeLast();
        if (!last.equals(replica)) {
            last.clockPlace = replica.clockPlace;
            clock.set(last.clockPlace, last);
        }
        hand = Math.min(hand, clock.size());
        replica.evict();
        sizeBytes -= replica.accountedBytes;
        accountIds(replica, 0, false);
        accountTail(replica, 0);
        accountLog(replica, 0);
    }
}
