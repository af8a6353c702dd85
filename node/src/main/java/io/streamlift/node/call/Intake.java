package io.streamlift.node.call;

import io.streamlift.node.batch.Replies;
import io.streamlift.node.batch.Turn;
import io.streamlift.node.host.ClientLink;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;

/** Bounds the memory of a shard's unanswered requests. */
public final class Intake {
    private static final int CALL_OVERHEAD_BYTES = 256;

    /** What a read is charged for the page it has yet to fetch. */
    private static final int READ_BYTES = 8 << 10;

    /** What a subscription is charged, for itself and for the replica that it may be keeping in memory. */
    private static final int SUBSCRIPTION_BYTES = 1 << 10;

    private static final int MIN_SUBSCRIPTIONS = 1024;

    final Stats stats;
    final Turn turn;
    private final Replies replies;
    private final long limitBytes;
    private long heldBytes;
    private int subscriptions;

    public Intake(Replies replies, Turn turn, Stats stats, long limitBytes) {
        this.replies = replies;
        this.turn = turn;
        this.stats = stats;
        this.limitBytes = limitBytes;
    }

    public Caller caller(ClientLink link) {
        return new Caller(replies.to(link), this);
    }

    public Call accept(Caller caller, Request.Routed request) {
        int bytes = CALL_OVERHEAD_BYTES
                + switch (request) {
                    case Request.Append append -> append.events().sizeBytes();
                    case Request.Read _ -> READ_BYTES;
                    case Request.Subscribe _ -> 0;
                };
        heldBytes += bytes;
        return request instanceof Request.Subscribe subscribe
                ? new Subscription(caller, subscribe, turn.nowNanos(), bytes)
                : new Call(caller, request, turn.nowNanos(), bytes);
    }

    /** Whether the calls accepted so far take too much. The largest append always fits alone. */
    public boolean isFull() {
        return heldBytes > limitBytes + Limits.MAX_APPEND_BYTES + CALL_OVERHEAD_BYTES;
    }

    public long heldBytes() {
        return heldBytes;
    }

    public boolean hasTooManySubscriptions() {
        return subscriptions > Math.max(MIN_SUBSCRIPTIONS, 2 * limitBytes / SUBSCRIPTION_BYTES);
    }

    void countSubscriptions(int change) {
        subscriptions += change;
        stats.set(Stat.SUBSCRIPTIONS, subscriptions);
    }

    void release(int bytes) {
        heldBytes -= bytes;
    }
}
