package io.streamlift.node.shard;

import io.streamlift.node.call.Caller;
import io.streamlift.node.call.Subscribers;
import io.streamlift.node.call.Subscription;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The open subscriptions whose streams do not exist yet, and which may not create them. They are held only in memory.
 *
 * <p>They wait at the stream's home, which is the node that a writer will ask to create it, so they normally go on at
 * once. A writer that cannot reach the home has the stream created elsewhere. For that case the names are also looked up
 * in the registry, in batches and in turn, each within six seconds (P7).
 */
final class WaitingTails implements Subscription.Source {
    private static final long POLL_MILLIS = 1_000;
    private static final int POLLS_FOR_ALL_NAMES = 6;

    /** So few cost the registry no more than one does. */
    private static final int MIN_NAMES_PER_POLL = 64;

    /** Limits the registry's work for one shard to 2,000 names a second. */
    private static final int MAX_NAMES = 12_000;

    private final ShardContext shard;
    private final BiConsumer<Caller, Request.Routed> accept;

    /** The name that has gone longest without a lookup is first. */
    private final LinkedHashMap<StreamName, Set<Subscription>> waiting = new LinkedHashMap<>();

    private final Subscribers subscribers = new Subscribers();

    private long polledMillis;
    private int lookupsOut;
    private long viewVersion;

    /** {@code accept} takes a request as if its client had just sent it. */
    WaitingTails(ShardContext shard, BiConsumer<Caller, Request.Routed> accept) {
        this.shard = shard;
        this.accept = accept;
        this.polledMillis = shard.nowMillis();
    }

    /** Opens the tail as on an empty stream. The registry must have said, since it arrived, that there is no stream. */
    void add(Subscription tail) {
        if (tail.isEnded()) {
            tail.discard();
        } else if (!waiting.containsKey(tail.request().stream()) && !makeRoomFor(tail)) {
            shard.stats.count(Stat.REQUESTS_OVERLOADED);
            tail.fail(ErrorCode.REFUSED, "too many tails are waiting for streams that do not exist");
        } else {
            subscribers.added(tail);
            waiting.computeIfAbsent(tail.request().stream(), _ -> LinkedHashSet.newLinkedHashSet(1))
                    .add(tail);
            tail.open(this, 0, 0, StreamRecord.NONE);
        }
    }

    /** Says whether there is room for one more name, if need be at the cost of a caller that has far more tails here. */
    private boolean makeRoomFor(Subscription tail) {
        while (waiting.size() >= MAX_NAMES) {
            if (!subscribers.makeRoomFor(tail)) {
                return false;
            }
        }
        return true;
    }

    /** This node has learned a record of the stream, so its tails can be routed like any others. */
    void created(StreamName stream) {
        Set<Subscription> tails = waiting.remove(stream);
        if (tails != null) {
            tails.forEach(subscribers::removed);
            // Later, because whoever brought the record is still acting on it.
            shard.host.execute(() -> {
                for (Subscription tail : tails) {
                    if (!tail.isEnded()) {
                        accept.accept(tail.caller(), tail.continuation());
                    }
                }
            });
        }
    }

    void tick() {
        ClusterView view = shard.membership.view();
        if (view.version() != viewVersion) {
            viewVersion = view.version();
            List.copyOf(waiting.keySet()).forEach(stream -> sendHomeIfUp(stream, view));
        }
        if (waiting.isEmpty()) {
            polledMillis = shard.nowMillis();
        } else if (lookupsOut == 0 && shard.nowMillis() - polledMillis >= POLL_MILLIS) {
            polledMillis = shard.nowMillis();
            int names = Math.max(MIN_NAMES_PER_POLL, Math.ceilDiv(waiting.size(), POLLS_FOR_ALL_NAMES));
            waiting.keySet().stream().limit(names).toList().forEach(this::lookUp);
        }
    }

    @Override
    public void credited(Subscription tail) {}

    @Override
    public void ended(Subscription tail) {
        subscribers.removed(tail);
        StreamName stream = tail.request().stream();
        Set<Subscription> tails = waiting.get(stream);
        if (tails != null && tails.remove(tail) && tails.isEmpty()) {
            waiting.remove(stream);
        }
    }

    /** A tail is away from home if the slot has moved, or if the home was down when the tail came. */
    private void sendHomeIfUp(StreamName stream, ClusterView view) {
        int home = shard.homeOf(stream);
        NodeInfo node = view.node(home);
        if (home != shard.self() && node != null && node.state() == NodeInfo.State.UP) {
            redirect(stream, home);
        }
    }

    private void lookUp(StreamName stream) {
        waiting.putLast(stream, waiting.get(stream));
        lookupsOut++;
        shard.stats.count(Stat.WAITING_TAIL_LOOKUPS);
        shard.registryClient.lookUp(stream, record -> lookedUp(stream, record));
    }

    private void lookedUp(StreamName stream, @Nullable StreamRecord record) {
        lookupsOut--;
        if (record == null) {
            // Cut off from the registry, this node might never hear of the stream. Another may do better.
            redirect(stream, NodeList.NOBODY);
        } else if (record.exists()) {
            created(stream);
        }
    }

    private void redirect(StreamName stream, int node) {
        Set<Subscription> tails = waiting.remove(stream);
        if (tails != null) {
            tails.forEach(tail -> tail.redirect(StreamRecord.NONE, node));
        }
    }
}
