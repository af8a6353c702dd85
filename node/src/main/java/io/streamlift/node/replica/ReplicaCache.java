package io.streamlift.node.replica;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.batch.Turn;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads replicas when they are wanted, and evicts those that have been idle or that memory is needed for. */
public final class ReplicaCache {
    private static final int REPLICA_OVERHEAD_BYTES = 420;
    private static final long IDLE_MILLIS = 60_000;
    private static final int TICKS_PER_ROUND = 400;
    private static final int MAX_VISITS_PER_TURN = 512;
    private static final int LOADS_PER_CALL = 128;

    private final ShardStorage storage;
    private final Turn turn;
    private final Stats stats;
    private final long limitBytes;
    private final ReplicaTable replicas = new ReplicaTable();
    private final Map<StreamName, List<Consumer<Replica>>> loading = new HashMap<>();
    private final ArrayDeque<Replica> clock = new ArrayDeque<>();
    private List<StreamName> toLoad = new ArrayList<>();
    private long sizeBytes;
    private long tickMillis;
    private long tickWallMillis;
    private long roundBeganMillis;
    private int leftInRound;

    public ReplicaCache(ShardStorage storage, Turn turn, Stats stats, long limitBytes) {
        this.storage = storage;
        this.turn = turn;
        this.stats = stats;
        this.limitBytes = limitBytes;
        this.tickMillis = turn.nowMillis();
    }

    /** The replica, if it is in memory. */
    public @Nullable Replica get(StreamName stream) {
        Replica replica = replicas.get(stream);
        if (replica != null) {
            replica.usedAtMillis = tickMillis;
        }
        return replica;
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
            waiting = new ArrayList<>(2);
            loading.put(stream, waiting);
            toLoad.add(stream);
            turn.open();
            if (toLoad.size() == LOADS_PER_CALL) {
                startLoading();
            }
        }
        waiting.add(action);
    }

    /** Starts this turn's loads, and makes room. */
    public void flush() {
        startLoading();
        for (int i = 0; i < MAX_VISITS_PER_TURN && sizeBytes > limitBytes && i < clock.size(); i++) {
            visitNext(true);
        }
    }

    public void tick(long wallMillis) {
        tickMillis = turn.nowMillis();
        tickWallMillis = wallMillis;
        for (int visits = Math.ceilDiv(clock.size(), TICKS_PER_ROUND); visits > 0; visits--) {
            visitNext(false);
        }
        stats.set(Stat.CACHED_REPLICAS, replicas.size());
        stats.set(Stat.CACHED_BYTES, sizeBytes);
    }

    /** Takes note of a replica's present size. */
    public void account(Replica replica) {
        Role role = replica.role();
        long size = REPLICA_OVERHEAD_BYTES + replica.log().sizeBytes() + (role == null ? 0 : role.sizeBytes());
        sizeBytes += size - replica.accountedBytes;
        replica.accountedBytes = size;
    }

    public int loadsPending() {
        return loading.size();
    }

    public List<Replica> all() {
        return List.copyOf(clock);
    }

    private void startLoading() {
        if (!toLoad.isEmpty()) {
            List<StreamName> streams = toLoad;
            toLoad = new ArrayList<>();
            storage.load(streams, states -> loaded(streams, states));
        }
    }

    private void loaded(List<StreamName> streams, List<byte @Nullable []> states) {
        stats.add(Stat.REPLICAS_LOADED, streams.size());
        for (int i = 0; i < streams.size(); i++) {
            Replica replica = new Replica(ReplicaState.of(streams.get(i), states.get(i)));
            replica.usedAtMillis = tickMillis;
            replicas.add(replica);
            clock.add(replica);
            account(replica);
            for (Consumer<Replica> action : requireNonNull(loading.remove(replica.stream()))) {
                action.accept(replica);
            }
        }
    }

    /** One step of a clock: under pressure, a replica goes if it was not used since the hand began its round. */
    private void visitNext(boolean underPressure) {
        if (leftInRound-- <= 0) {
            leftInRound = clock.size();
            roundBeganMillis = tickMillis;
        }
        Replica replica = clock.remove();
        Role role = replica.role();
        boolean idle = (role == null || role.tidy(tickWallMillis, underPressure && replica.isCold(tickMillis)))
                && !replica.dirty
                && replica.pins == 0;
        if (idle && replica.usedAtMillis <= (underPressure ? roundBeganMillis : tickMillis - IDLE_MILLIS)) {
            replicas.remove(replica);
            sizeBytes -= replica.accountedBytes;
            stats.count(Stat.REPLICAS_EVICTED);
        } else {
            account(replica);
            clock.add(replica);
        }
    }
}
