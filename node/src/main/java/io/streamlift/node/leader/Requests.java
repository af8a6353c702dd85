package io.streamlift.node.leader;

import io.streamlift.node.call.Call;
import io.streamlift.node.call.Subscription;
import io.streamlift.node.dedup.RecentIds;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replication.LeaderTerm;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import org.jspecify.annotations.Nullable;

/** All that clients have open at one {@link Leader}: appends, reads, changes of retention and tails. They outlive its ballots. */
final class Requests {
    private final LeaderContext shard;
    private final Leaders leaders;
    private final Leader leader;
    private final Replica replica;
    private final Reads reads;
    final Appends appends;
    private @Nullable RetentionHandler retentionHandler;
    private @Nullable Tails tails;

    Requests(LeaderContext shard, Leaders leaders, Leader leader, Replica replica) {
        this.shard = shard;
        this.leaders = leaders;
        this.leader = leader;
        this.replica = replica;
        reads = new Reads(shard, replica, this::retentionHandler, this::openTail);
        RecentIds ids = replica.role() instanceof QuiescedLeader quiesced ? quiesced.ids() : null;
        appends = new Appends(shard, replica, reads, ids, leader::progressed);
    }

    void add(Call call, @Nullable LeaderTerm term) {
        if (call.request() instanceof Request.Append) {
            appends.add(call);
            if (term == null) {
                appends.setAsideCrowd();
            }
        } else {
            reads.add(call, term);
        }
    }

    /** Serves all that the term allows. */
    void advance(LeaderTerm term, boolean mayWrite) {
        appends.advance(term, mayWrite);
        if (retentionHandler != null) {
            retentionHandler.expiry().advance(term);
        }
        reads.advance(term);
        if (tails != null) {
            tails.advance(term);
        }
    }

    /** The reads ask for a round of the new ballot. */
    void ballotWon(LeaderTerm term) {
        reads.takeAll().forEach(call -> add(call, term));
    }

    /** What is unanswered waits for the next ballot. */
    void ballotEnded() {
        reads.takeAll().forEach(call -> add(call, null));
        appends.requeue();
    }

    void recordChanged(StreamRecord record) {
        if (retentionHandler != null) {
            retentionHandler.expiry().recordChanged(record.retention());
        }
        if (tails != null) {
            tails.recordChanged(record);
        }
    }

    void redirectAll(int successor) {
        appends.redirectAll(successor);
        redirectReadsAndTails(successor);
    }

    /** Has the clients look for another leader, while this one goes on committing what it has written. */
    void sendAway() {
        appends.sendAway();
        redirectReadsAndTails(NodeList.NOBODY);
    }

    private void redirectReadsAndTails(int successor) {
        reads.takeAll().forEach(call -> call.redirect(replica.record(), successor));
        if (tails != null) {
            tails.redirectAll(successor);
        }
    }

    /** Ends the calls that are overdue, and returns how long the oldest of the others has waited. */
    long timeOut(long nowMillis) {
        appends.timeOut(nowMillis);
        reads.timeOut(nowMillis);
        return Math.max(appends.oldestMillis(nowMillis), reads.oldestMillis(nowMillis));
    }

    /** Says whether to be called again. */
    boolean tickTails() {
        return tails != null && tails.tick();
    }

    Expiry expiry() {
        return retentionHandler().expiry();
    }

    boolean hasCalls() {
        return !appends.isEmpty() || !reads.isEmpty();
    }

    int tailCount() {
        return tails == null ? 0 : tails.count();
    }

    boolean hasTails() {
        return tails != null && !tails.isEmpty();
    }

    boolean hasTailsWaitingForDisk() {
        return tails != null && tails.isWaitingForDisk();
    }

    /** Whether anything would be lost with the leader even if it had no calls. */
    boolean hasLastingWork() {
        return hasTails() || hasWorkUnderWay();
    }

    /** Whether it has tails, and nothing else that a row could not keep. */
    boolean hasOnlyTailsAtRest() {
        return !hasCalls() && !hasWorkUnderWay() && hasTails() && tails().areAtRest();
    }

    private boolean hasWorkUnderWay() {
        return appends.retries.isLoading() || (retentionHandler != null && !retentionHandler.isIdle());
    }

    long sizeBytes() {
        return appends.idBytes() + (tails == null ? 0 : tails.sizeBytes());
    }

    Tails tails() {
        if (tails == null) {
            tails = new Tails(shard, replica, expiry(), leader::expire, () -> leaders.keepTicking(leader));
        }
        return tails;
    }

    private void openTail(Subscription subscription) {
        leader.confirmedMillis = shard.nowMillis();
        tails().add(subscription);
        leaders.leadershipCheck.include(leader);
    }

    private RetentionHandler retentionHandler() {
        if (retentionHandler == null) {
            retentionHandler =
                    new RetentionHandler(shard, replica, leader, new Expiry(shard, replica, leader::progressed));
        }
        return retentionHandler;
    }
}
