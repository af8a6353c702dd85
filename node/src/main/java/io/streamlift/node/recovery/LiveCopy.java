package io.streamlift.node.recovery;

import io.streamlift.node.log.Lineage;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.Run;
import io.streamlift.node.recovery.RecoveryPlan.Copy;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.wire.WireReader;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;

/** The copy on a running node, as a recovery reads it. Only reading all of it shows whether it is damaged. */
public final class LiveCopy implements RecoveryPlan.Source {
    private final int node;
    private final LongFunction<Response.CopyPart> ask;
    private final Response.CopyPart first;
    private long floor;

    private LiveCopy(int node, LongFunction<Response.CopyPart> ask) {
        this.node = node;
        this.ask = ask;
        first = ask.apply(Long.MAX_VALUE);
        floor = first.floor();
    }

    /** {@code ask} reads the copy of the node with that id from a position, and waits for the answer. */
    public static <T> Copy<T> examine(T holder, int node, LongFunction<Response.CopyPart> ask) {
        LiveCopy live = new LiveCopy(node, ask);
        Point last = Point.ofRank(live.first.last());
        List<RecoveryPlan.Stretch> readable = live.stretches(live.floor, last);
        Point committed = Point.ofRank(live.first.committed());
        return new Copy<>(
                holder, live.first.epoch(), live.floor, last, committed, readable, RecoveryPlan.Hidden.NOTHING, live);
    }

    /**
     * Whether a node that the record does not list has a copy from when it did, judging by any part of it. What an unfinished
     * recovery has left there is stored with the present record, and does not count.
     */
    public static boolean isLeftOver(Response.CopyPart part, StreamRecord record) {
        return part.epoch() < record.epoch()
                && Lineage.sharesEvents(
                        record.recovery(), part.epoch(), Point.ofRank(part.last()), Point.ofRank(part.committed()));
    }

    int node() {
        return node;
    }

    int boot() {
        return first.boot();
    }

    @Override
    public Run read(long from) {
        Response.CopyPart part = ask.apply(from);
        if (part.boot() != first.boot() || !Arrays.equals(part.last(), first.last())) {
            throw new IllegalStateException("a node's copy changed while it was read; run the command again");
        }
        floor = Math.max(floor, part.floor());
        Point reached = Point.ofRank(part.reached());
        return new Run(reached.ballot(), reached.position() - part.events().count(), part.events());
    }

    @Override
    public CopyNotes notes() {
        return CopyNotes.read(new WireReader(first.notes()));
    }
}
