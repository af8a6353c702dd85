package io.streamlift.node.replication;

import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.DiskWatermark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Those whom a leader ships its log to under one ballot, and the leader itself: how far each has come. */
public final class ProgressTracker {
    private final ReplicationContext shard;
    private final boolean joint;
    final Progress own;
    final List<Progress> all = new ArrayList<>(3);
    final List<LogSender> logSenders = new ArrayList<>(2);
    Voters voters;

    ProgressTracker(ReplicationContext shard, StreamRecord record, boolean joint) {
        this.shard = shard;
        this.joint = joint;
        voters = new Voters(record, joint);
        own = new Progress(shard.self());
        own.boot = shard.membership.boot();
        own.round = Long.MAX_VALUE;
        all.add(own);
    }

    /** Whether another member could take over at once: it is alive, synced and proven. */
    public boolean canSucceed(int node) {
        LogSender logSender = shipperTo(node);
        return logSender != null
                && logSender.isSynced()
                && logSender.member.proofRound == 0
                && shard.peers.isAlive(node);
    }

    /** Whether the members that are alive carry the ballot, which they do not if an unproven one needs a peer that is not. */
    public boolean canCommit() {
        return voters.carries(voters.maskOf(shard.peers::isAlive));
    }

    /** Whether the member is this node, or is keeping up with entries as they come. */
    public boolean isSynced(int node) {
        LogSender logSender = shipperTo(node);
        return node == shard.self() || (logSender != null && logSender.isSynced());
    }

    /** Whether the member lacks events, and its disk has no room for them. */
    public boolean isLeftBehind(int node) {
        LogSender logSender = shipperTo(node);
        return logSender != null && logSender.isLeftBehind();
    }

    /** Whether some member needs a part of the leader's history that could not be read. */
    public boolean isHeldUpByDamage() {
        return logSenders.stream().anyMatch(LogSender::isUnreadable);
    }

    /** The position up to which the member has been sent the log. Its window keeps that close to what it has taken in. */
    public long sentTo(int node) {
        LogSender logSender = shipperTo(node);
        return logSender == null ? 0 : logSender.sentPosition();
    }

    /** The lowest position up to which any live member has been sent the log. */
    long leastSent() {
        long least = Long.MAX_VALUE;
        for (LogSender logSender : logSenders) {
            least = shard.peers.isAlive(logSender.member.node) ? Math.min(least, logSender.sentPosition()) : least;
        }
        return least;
    }

    /** For how long nothing that the member lacks has had to wait for the pacer. */
    public long unpacedMillis(int node) {
        LogSender logSender = shipperTo(node);
        return logSender == null ? 0 : logSender.unpacedMillis();
    }

    public long stalledMillis(int node) {
        LogSender logSender = shipperTo(node);
        return logSender == null ? 0 : logSender.stalledMillis();
    }

    /** See {@link Progress#isCaughtUp}. */
    public boolean isCaughtUp(int node) {
        LogSender logSender = shipperTo(node);
        return logSender == null ? node == own.node && own.isCaughtUp() : logSender.member.isCaughtUp();
    }

    /** Whether the member's latest answer was that of a proven replica. */
    public boolean isProven(int node) {
        return voters.vouchesFor(0, node);
    }

    /** The disks of the members that hold the mark. */
    public List<DiskWatermark> witnesses() {
        own.journalPosition = shard.journal.durablePosition();
        List<DiskWatermark> witnesses = new ArrayList<>(all.size());
        for (Progress member : all) {
            if (member.held != Progress.BEFORE_MARK) {
                witnesses.add(new DiskWatermark(member.node, member.boot, member.journalPosition));
            }
        }
        return witnesses;
    }

    boolean votes(int node) {
        return voters.votes(node);
    }

    /** Whether appends cannot commit without this member, so that its backlog must not wait for the pacer. */
    boolean isIndispensable(int node) {
        return voters.votes(node)
                && (joint
                        || !voters.carries(voters.maskOf(
                                other -> other != node && shard.peers.isAlive(other) && isSynced(other))));
    }

    void add(LogSender logSender) {
        all.add(logSender.member);
        logSenders.add(logSender);
    }

    @Nullable
    LogSender shipperTo(int node) {
        for (LogSender logSender : logSenders) {
            if (logSender.member.node == node) {
                return logSender;
            }
        }
        return null;
    }

    /** As {@link Voters#commitPoint}. */
    long commitPoint(long committed) {
        long[] held = new long[voters.nodes().size()];
        Arrays.fill(held, Progress.BEFORE_MARK);
        for (Progress member : all) {
            held[voters.indexOf(member.node)] = member.held;
        }
        return voters.commitPoint(held, committed);
    }

    /** The set of those that durably hold the log up to the position. */
    int holding(long position) {
        int set = 0;
        for (Progress member : all) {
            set |= member.held >= position ? voters.bit(member.node) : 0;
        }
        return set;
    }

    /** The set of those that have accepted the round, or a later one. */
    int accepting(long round) {
        int set = 0;
        for (Progress member : all) {
            set |= member.round >= round ? voters.bit(member.node) : 0;
        }
        return set;
    }
}
