package io.streamlift.node.replication;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Change;
import io.streamlift.node.log.DivergencePoint;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.SliceNotes;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** Node 1, whose disk flushes and whose peers answer only when a test says so. */
final class FakeNode implements FollowerNode {
    record Sent(int to, StreamMessage.Body body) {}

    final Set<Integer> dead = new HashSet<>();
    NodeList requiredPeers = NodeList.EMPTY;
    boolean hasRoom = true;
    boolean echoed;
    long nowMillis;

    private final List<Sent> sent = new ArrayList<>();
    private final List<Runnable> unflushed = new ArrayList<>();

    void flush() {
        List<Runnable> tasks = List.copyOf(unflushed);
        unflushed.clear();
        tasks.forEach(Runnable::run);
    }

    List<Sent> takeSent() {
        List<Sent> taken = List.copyOf(sent);
        sent.clear();
        return taken;
    }

    @Override
    public int self() {
        return 1;
    }

    @Override
    public int boot() {
        return 1;
    }

    @Override
    public boolean hasFifthVersion() {
        return true;
    }

    @Override
    public long nowMillis() {
        return nowMillis;
    }

    @Override
    public void count(Stat stat) {}

    @Override
    public void send(int node, Replica replica, StreamMessage.Body body) {
        sent.add(new Sent(node, body));
    }

    @Override
    public boolean isAlive(int node) {
        return !dead.contains(node);
    }

    @Override
    public boolean hasEchoed(int node, long sentMillis) {
        return echoed;
    }

    @Override
    public NodeList requiredPeers(Replica replica) {
        return requiredPeers;
    }

    @Override
    public boolean admits(Replica replica, Ballot ballot) {
        return true;
    }

    @Override
    public void promise(Replica replica, Ballot ballot) {
        if (ballot.isAbove(replica.state().promised())) {
            replica.state().apply(new Change.Promise(ballot, ballot.node() == self()));
        }
    }

    @Override
    public void expire(Replica replica, long position) {
        replica.state()
                .apply(new Change.Expire(Math.max(position, replica.state().expiredBelow())));
    }

    @Override
    public void accept(Replica replica, LogSlice slice, SliceNotes notes) {
        replica.state().apply(new Change.Write(slice));
    }

    @Override
    public void afterDurable(Replica replica, Runnable task) {
        unflushed.add(task);
    }

    @Override
    public boolean hasRoomForReplication() {
        return hasRoom;
    }

    @Override
    public boolean isDiskBehind(Replica replica) {
        return false;
    }

    @Override
    public boolean hasRoomFor(Replica replica, Ballot ballot) {
        return true;
    }

    @Override
    public void inherit(Replica replica, List<DivergencePoint> divergences) {
        replica.state().apply(new Change.Inherit(divergences));
    }

    @Override
    public void prove(Replica replica) {
        requiredPeers = NodeList.EMPTY;
    }

    @Override
    public void received(Replica replica, int from, LogSlice slice) {}

    @Override
    public void readAfter(Replica replica, int peer, Point point, BiConsumer<LogSlice, SliceNotes> read) {
        read.accept(replica.log().pieceAfter(point, Integer.MAX_VALUE), SliceNotes.NONE);
    }

    @Override
    public void afterCounted(Replica replica, Ballot ballot, Runnable task) {
        unflushed.add(task);
    }
}
