package io.streamlift.node.replication;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.DivergencePoint;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.SliceNotes;
import io.streamlift.node.pacing.Pacer;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;
import java.util.List;
import java.util.function.BiConsumer;

/** The {@link LocalNode} of a running shard. */
public record ShardNode(ReplicationContext shard) implements FollowerNode {
    @Override
    public int self() {
        return shard.self();
    }

    @Override
    public int boot() {
        return shard.membership.boot();
    }

    @Override
    public boolean hasFifthVersion() {
        return shard.membership.hasFifthVersion();
    }

    @Override
    public long nowMillis() {
        return shard.nowMillis();
    }

    @Override
    public void count(Stat stat) {
        shard.stats.count(stat);
    }

    @Override
    public void send(int node, Replica replica, StreamMessage.Body body) {
        shard.send(node, replica, body);
    }

    @Override
    public boolean isAlive(int node) {
        return shard.peers.isAlive(node);
    }

    @Override
    public boolean hasEchoed(int node, long sentMillis) {
        return shard.peers.hasEchoed(node, sentMillis);
    }

    @Override
    public NodeList requiredPeers(Replica replica) {
        return shard.membership.requiredPeers(replica.state());
    }

    @Override
    public boolean admits(Replica replica, Ballot ballot) {
        return JointRule.admit(shard, replica, ballot);
    }

    @Override
    public void promise(Replica replica, Ballot ballot) {
        shard.replicas.promise(replica, ballot);
    }

    @Override
    public void expire(Replica replica, long position) {
        shard.replicas.expire(replica, position);
    }

    @Override
    public void accept(Replica replica, LogSlice slice, SliceNotes notes) {
        shard.replicas.accept(replica, slice, notes);
    }

    @Override
    public void afterDurable(Replica replica, Runnable task) {
        shard.replicas.afterDurable(replica, task);
    }

    @Override
    public boolean hasRoomForReplication() {
        return shard.disk.hasRoomForReplication();
    }

    @Override
    public boolean isDiskBehind(Replica replica) {
        return shard.disk.isBehind(replica);
    }

    @Override
    public boolean hasRoomFor(Replica replica, Ballot ballot) {
        return !shard.disk.hasNoRoomFor(replica, ballot);
    }

    @Override
    public void inherit(Replica replica, List<DivergencePoint> divergences) {
        shard.replicas.inherit(replica, divergences);
    }

    @Override
    public void prove(Replica replica) {
        shard.replicas.prove(replica);
    }

    /** Tells the pace what is background work, and what is a client's append. */
    @Override
    public void received(Replica replica, int from, LogSlice slice) {
        if (slice.runs().isEmpty()) {
            return;
        }
        if (replica.record().quorum().contains(shard.self()) && slice.end().isAfter(slice.committed())) {
            if (slice.sizeBytes() > 0) {
                shard.pacer.pace.observeAppend();
            }
        } else {
            shard.pacer.pace.received(
                    from, slice.sizeBytes() + (slice.after().equals(Point.START) ? Pacer.START_COST / 2.0 : 0));
        }
    }

    @Override
    public void readAfter(Replica replica, int peer, Point point, BiConsumer<LogSlice, SliceNotes> read) {
        shard.history.fetch(
                replica, peer, point, slice -> read.accept(slice, shard.replicas.notesOf(replica, slice, false)));
    }

    @Override
    public void afterCounted(Replica replica, Ballot ballot, Runnable task) {
        boolean needsWitness = shard.soleMember.standsAlone(replica.record(), ballot);
        shard.replicas.afterDurable(replica, needsWitness ? shard.witnessClient.onceWitnessed(task) : task);
    }
}
