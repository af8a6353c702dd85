package io.streamlift.node.background;

import io.streamlift.node.leader.Leaders;
import io.streamlift.node.log.Announced;
import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.row.RowTable;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;

/**
 * One shard's part of the feed (P10): it answers the collector, and sees to replicas that still owe a notice when they are sealed.
 *
 * <p>That sweep is the only retry. It makes good whatever is lost on the way: a name that the outbox dropped, a notice, a confirmation,
 * or a leader with all that it had yet to offer.
 */
public final class FeedSource {
    /** With no collector, a sweep would hold elections for nothing. */
    private static final long COLLECTOR_GONE_MILLIS = 5_000;

    private final BackgroundContext shard;
    private final Leaders leaders;

    /** For the next collection: the notices of streams that had to be loaded first. */
    private final List<Notice.Offer> ready = new ArrayList<>();

    private int loading;
    private long collectedMillis = Long.MIN_VALUE;

    public FeedSource(BackgroundContext shard, Leaders leaders) {
        this.shard = shard;
        this.leaders = leaders;
    }

    /** Takes the registry's setting, unless a later one has overtaken it. */
    public void offer(FeedSetting setting) {
        if (shard.membership.offer(setting)) {
            shard.rows.forgetAnnounced();
            shard.feedOutbox.clear();
            ready.clear();
        }
    }

    /** Takes the confirmations, and then gives up to so many notices. A collector of another feed gets none. */
    public List<Notice.Offer> collect(long feed, List<Notice.Confirmation> confirmed, int most) {
        if (!isCurrent(feed)) {
            return List.of();
        }
        collectedMillis = shard.nowMillis();
        confirmed.forEach(confirmation -> confirm(feed, confirmation));
        for (StreamName stream : shard.feedOutbox.take(most - ready.size() - loading, collectedMillis)) {
            prepare(feed, stream);
        }
        List<Notice.Offer> offers = List.copyOf(ready);
        ready.clear();
        shard.stats.add(Stat.FEED_NOTICES, offers.size());
        return offers;
    }

    /** Sees to a replica that owed a notice when it was sealed. */
    void settle(ReplicaState sealed, Runnable done) {
        // What has changed since will be sealed again, and a later sweep judges that.
        prompt(sealed, shard.cache.isDirty(sealed.stream()), done);
    }

    /** Sees to a replica that owes a notice now. */
    void prompt(ReplicaState state, Runnable done) {
        prompt(state, false, done);
    }

    /** Whether the replica owes a notice to the present feed. */
    boolean isOwedBy(ReplicaState state) {
        return state.owesNotice() && isCurrent(state.announced().feed());
    }

    private void prompt(ReplicaState state, boolean isOutdated, Runnable done) {
        StreamName stream = state.stream();
        boolean collecting = collectedMillis > shard.nowMillis() - COLLECTOR_GONE_MILLIS;
        if (collecting && state.announced().awaitsRecovery()) {
            shard.records.refresh(stream);
        }
        boolean wanted = !isCurrent(state.announced().feed()) || (collecting && canBeLed(state.record()));
        if (!wanted || isOutdated) {
            done.run();
            return;
        }
        shard.pacer.admitSettling(() -> shard.cache.with(stream, replica -> {
            settle(replica);
            done.run();
        }));
    }

    private void settle(Replica replica) {
        ReplicaState state = replica.state();
        if (state.owesNotice() && !isCurrent(state.announced().feed())) {
            shard.replicas.forgetAnnounced(replica);
        } else if (state.owesNotice() && shard.cache.hasRoomForTail(replica, 0)) {
            shard.stats.count(Stat.FEED_DEBTS_SWEPT);
            // A follower's own notice would repeat what the leader knows to be announced.
            if (leaders.likelyLeader(replica) == shard.self()) {
                shard.feedOutbox.offer(replica.stream());
            }
            leaders.attend(replica, false);
        }
    }

    /** A majority is enough, or the last events of a leader that has died would wait for its return. */
    private boolean canBeLed(StreamRecord record) {
        return record.quorum().contains(shard.self())
                && record.quorum().majority(shard.peers::isAlive)
                && !shard.membership.view().needsRecovery(record);
    }

    private void confirm(long feed, Notice.Confirmation confirmation) {
        StreamName stream = confirmation.notice().stream();
        shard.feedOutbox.confirmed(confirmation.notice());
        int row = shard.rows.peek(stream);
        if (row != RowTable.NONE) {
            shard.rows.confirm(row, confirmation);
        } else if (shard.cache.peek(stream) != null || !shard.cache.isSwamped()) {
            shard.cache.with(stream, replica -> {
                if (isCurrent(feed)) {
                    shard.replicas.confirm(replica, confirmation);
                }
            });
        }
    }

    private void prepare(long feed, StreamName stream) {
        int row = shard.rows.peek(stream);
        Notice ofRow = row == RowTable.NONE ? null : shard.rows.noticeOf(row, stream);
        if (ofRow != null) {
            addOffer(
                    ofRow, shard.rows.group(row).ballot(), shard.rows.group(row).record());
            return;
        }
        loading++;
        shard.cache.with(stream, replica -> {
            loading--;
            ReplicaState state = replica.state();
            StreamRecord record = state.record();
            if (isCurrent(feed) && record.quorum().contains(shard.self()) && !state.hasLeft()) {
                long committed = state.certainlyCommitted().position();
                addOffer(
                        Announced.of(state, feed).noticeOf(stream, record, committed),
                        state.log().last().ballot(),
                        record);
            }
        });
    }

    private void addOffer(Notice notice, Ballot lastBallot, StreamRecord record) {
        shard.feedOutbox.offered(notice);
        ready.add(new Notice.Offer(new Notice.Confirmation(notice, Announced.fingerprint(lastBallot)), record.nodes()));
    }

    private boolean isCurrent(long feed) {
        return shard.membership.feed().isOn() && shard.membership.feed().id() == feed;
    }
}
