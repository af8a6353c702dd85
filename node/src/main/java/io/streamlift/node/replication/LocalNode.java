package io.streamlift.node.replication;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.SliceNotes;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;

/** All that the rules for choosing a leader may ask of the node on which they run. A test can stand in for it. */
public interface LocalNode {
    int self();

    int boot();

    boolean hasFifthVersion();

    long nowMillis();

    void count(Stat stat);

    /** Sends a message with the replica's record. It may be lost. */
    void send(int node, Replica replica, StreamMessage.Body body);

    boolean isAlive(int node);

    /** Whether the node has answered a ping that left after that time, so that what was sent then is lost if it is unanswered. */
    boolean hasEchoed(int node, long sentMillis);

    /** P5: the members without whom this replica's word does not count. */
    NodeList requiredPeers(Replica replica);

    /** Whether this node may vote or acknowledge under the ballot now. It always may under one that is not joint. */
    boolean admits(Replica replica, Ballot ballot);

    void promise(Replica replica, Ballot ballot);

    void expire(Replica replica, long position);

    /** Takes a piece of a better log, whose starting point this log holds. */
    void accept(Replica replica, LogSlice slice, SliceNotes notes);

    /** Runs the task once every change to the replica so far is durable. */
    void afterDurable(Replica replica, Runnable task);

    boolean hasRoomForReplication();

    /** Whether the disk has yet to take so many of the replica's events that it should be given no more. */
    boolean isDiskBehind(Replica replica);
}
