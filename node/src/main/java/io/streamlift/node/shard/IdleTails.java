package io.streamlift.node.shard;

import io.streamlift.node.call.Caller;
import io.streamlift.node.call.Subscription;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Resumed subscriptions that have nothing to deliver, and whose streams have lost their leaders. Opening one takes an election.
 * After a failover there are tens of thousands, and the few whose streams are in use must not queue behind the rest.
 *
 * <p>So they are held here. Any sign of life from a stream opens its tails at once, since a new leader needs a majority and so
 * speaks to this member. The others are opened in the background, and all within seconds: this member may lack the last events
 * that the old leader committed (P7).
 */
final class IdleTails implements Subscription.Source {
    /** The rest of the time that the client allows is for the election. */
    private static final long MOST_WAIT_MILLIS = Response.Deferred.MOST_MILLIS - 2_000;

    /** The first seconds of a failover belong to the appends that have waited for it. */
    private static final long LEAST_WAIT_MILLIS = 1_000;

    private static final int LEAST_PER_TICK = 16;

    private record Held(long sinceMillis, Set<Subscription> tails) {}

    private final ShardContext shard;
    private final BiConsumer<Caller, Request.Subscribe> open;

    /** The longest waiting first. */
    private final LinkedHashMap<StreamName, Held> held = new LinkedHashMap<>();

    /** {@code open} takes a request as if its client had just sent it, and ahead of other subscriptions. */
    IdleTails(ShardContext shard, BiConsumer<Caller, Request.Subscribe> open) {
        this.shard = shard;
        this.open = open;
    }

    void add(Subscription tail) {
        if (tail.isEnded()) {
            tail.discard();
            return;
        }
        shard.stats.count(Stat.TAILS_DEFERRED);
        held.computeIfAbsent(
                        tail.request().stream(), _ -> new Held(shard.nowMillis(), LinkedHashSet.newLinkedHashSet(1)))
                .tails()
                .add(tail);
        tail.hold(this);
    }

    void wake(StreamName stream) {
        Held woken = held.isEmpty() ? null : held.remove(stream);
        if (woken != null) {
            // Later, because whoever woke them is still acting on the stream.
            shard.host.execute(() -> {
                for (Subscription tail : woken.tails()) {
                    if (!tail.isEnded()) {
                        open.accept(tail.caller(), tail.resumption());
                    }
                }
            });
        }
    }

    /** Spreads what is held over the time that the youngest has left, and opens all that are due. */
    void tick() {
        if (held.isEmpty()) {
            return;
        }
        long now = shard.nowMillis();
        long leftMillis = held.lastEntry().getValue().sinceMillis() + MOST_WAIT_MILLIS - now;
        long share = Math.max(LEAST_PER_TICK, held.size() * Shard.TICK_MILLIS / Math.max(1, leftMillis));
        for (int opened = 0; !held.isEmpty(); opened++) {
            long waitedMillis = now - held.firstEntry().getValue().sinceMillis();
            if (waitedMillis < (opened < share ? LEAST_WAIT_MILLIS : MOST_WAIT_MILLIS)) {
                return;
            }
            wake(held.firstEntry().getKey());
        }
    }

    @Override
    public void credited(Subscription tail) {}

    @Override
    public void ended(Subscription tail) {
        StreamName stream = tail.request().stream();
        Held same = held.get(stream);
        if (same != null && same.tails().remove(tail) && same.tails().isEmpty()) {
            held.remove(stream);
        }
    }
}
