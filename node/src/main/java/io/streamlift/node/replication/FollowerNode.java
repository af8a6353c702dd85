package io.streamlift.node.replication;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.DivergencePoint;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.SliceNotes;
import io.streamlift.node.replica.Replica;
import java.util.List;
import java.util.function.BiConsumer;

/** All that the rule for following may ask of the node on which it runs. A test can stand in for it. */
public interface FollowerNode extends LocalNode {
    /** Whether the disk can take more entries of the replica under that ballot, if only marks. */
    boolean hasRoomFor(Replica replica, Ballot ballot);

    void inherit(Replica replica, List<DivergencePoint> divergences);

    void prove(Replica replica);

    /** Tells the pacer of a piece that has been admitted. */
    void received(Replica replica, int from, LogSlice slice);

    /** Reads what follows a point that the log holds. It never calls back if that cannot be read, or sent to the peer now. */
    void readAfter(Replica replica, int peer, Point point, BiConsumer<LogSlice, SliceNotes> read);

    /** P5: as {@link #afterDurable}, but it also waits for witnesses if the ballot may come to rest on this disk alone. */
    void afterCounted(Replica replica, Ballot ballot, Runnable task);
}
