package io.streamlift.node.leader;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.call.Subscription;
import io.streamlift.node.dedup.RecentIds;
import io.streamlift.node.row.RowRole;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The role of a row whose stream has tails. All of them had caught up when it was folded, and each is given each append as
 * that is committed. P7: if one cannot take it, the row is unfolded in the same turn, and {@link Tails} goes on.
 */
final class RowTails implements RowRole, Subscription.Source, LeadershipCheck.Tailed {
    /** Removing one takes time in proportion to their number. A stream with more is worth its leader. */
    static final int MAX_TAILS = 128;

    private final LeaderContext shard;
    private final StreamName stream;
    final List<Subscription> subscriptions;
    final LeadershipCheck.Patrol patrol;
    private long confirmedMillis;

    /** Null if they have yet to be gathered. */
    @Nullable
    RecentIds ids;

    RowTails(
            LeaderContext shard,
            StreamName stream,
            List<Subscription> subscriptions,
            LeadershipCheck.Patrol patrol,
            long confirmedMillis,
            @Nullable RecentIds ids) {
        this.shard = shard;
        this.stream = stream;
        this.subscriptions = subscriptions;
        this.patrol = patrol;
        this.confirmedMillis = confirmedMillis;
        this.ids = ids;
    }

    /** Makes the subscriptions and the patrol its own. */
    RowTails takeOver() {
        subscriptions.forEach(subscription -> subscription.moveTo(this));
        patrol.subject = this;
        return this;
    }

    /**
     * Delivers an append that has just been committed. It is younger than any tail, so no age limit hides it.
     *
     * @param firstKept the stream's, by every other rule
     * @param sentMillis when its entry left. A majority has accepted the ballot since, which is all that a round would show
     */
    void deliver(long position, EventBlock events, long firstKept, long sentMillis) {
        confirmedMillis = Math.max(confirmedMillis, sentMillis);
        boolean behind = false;
        for (Subscription subscription : subscriptions) {
            if (subscription.next() == position
                    && position >= firstKept
                    && subscription.roomBytes() >= events.sizeBytes()
                    && subscription.isWritable()) {
                subscription.deliver(events);
            }
            behind |= subscription.next() < position + events.count();
        }
        if (behind) {
            shard.turn.defer(() -> shard.cache.get(stream));
        }
    }

    /** No tail waits for credit here. */
    @Override
    public void credited(Subscription subscription) {}

    @Override
    public void ended(Subscription subscription) {
        subscriptions.remove(subscription);
    }

    @Override
    public boolean hasTails() {
        return !subscriptions.isEmpty();
    }

    @Override
    public long confirmedMillis() {
        return confirmedMillis;
    }

    @Override
    public void confirm() {
        requireNonNull(Leaders.of(requireNonNull(shard.cache.get(stream)))).confirm();
    }

    @Override
    public long idBytes() {
        return ids == null ? 0 : ids.sizeBytes();
    }

    @Override
    public long touch(int depth) {
        return (ids == null ? 0 : ids.touch(depth))
                + (depth == 0 || subscriptions.isEmpty()
                        ? 0
                        : subscriptions.getFirst().next());
    }

    @Override
    public void forgetExpired(long nowMillis) {
        if (ids != null) {
            ids.forgetExpired(nowMillis);
        }
    }

    @Override
    public RowRole withoutIds() {
        ids = null;
        return this;
    }
}
