package io.streamlift.registry.table;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * The streams that take no append for some minutes after a forced recovery, since any might be the retry of an event that a limit hid.
 * Their nodes enforce that. This table only lets the statuses show it, and holds no more than four minutes of recoveries.
 */
public final class HoldTable {
    /** Nodes ask the registry for its time every second. */
    private static final long LAG_MILLIS = 1_500;

    private static final byte[] PREFIX = Meta.key(Meta.Kind.HOLD, 0);

    /** Both times are by {@link Globals#nowMillis}. */
    private record Hold(NodeList quorum, NodeList next, long untilMillis, long recoveredMillis) {
        static Hold read(WireReader in) {
            return new Hold(NodeList.read(in), NodeList.read(in), in.varlong(), in.varlong());
        }

        void write(WireWriter out) {
            quorum.write(out);
            next.write(out);
            out.varint(untilMillis);
            out.varint(recoveredMillis);
        }
    }

    private final Meta meta;
    private final Globals globals;
    private final NodeTable nodes;
    private final Map<StreamName, Hold> holds = new TreeMap<>();

    HoldTable(Meta meta, Globals globals, NodeTable nodes) {
        this.meta = meta;
        this.globals = globals;
        this.nodes = nodes;
        meta.load(PREFIX, (_, value) -> holds.put(StreamName.read(value), Hold.read(value)));
    }

    /** Must be told of every change to a record. */
    public void recordChanged(StreamName stream, StreamRecord old, StreamRecord record) {
        long untilMillis = record.recovery().blindUntilMillis();
        if (untilMillis == 0) {
            return;
        }
        Hold before = holds.get(stream);
        long recoveredMillis = record.recovery().epoch() != old.recovery().epoch()
                ? globals.nowMillis
                : before != null ? before.recoveredMillis() : Math.max(0, untilMillis - Limits.ID_MEMORY_MILLIS);
        Hold hold = new Hold(record.quorum(), record.next(), untilMillis, recoveredMillis);
        if (record.mayHoldEveryAppend() && !isOver(hold)) {
            holds.put(stream, hold);
            meta.put(keyOf(stream), out -> {
                stream.write(out);
                hold.write(out);
            });
        } else if (before != null) {
            remove(stream);
        }
    }

    public void tick() {
        holds.entrySet().stream()
                .filter(each -> isOver(each.getValue()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::remove);
    }

    public boolean isHeld(StreamName stream) {
        Hold hold = holds.get(stream);
        return hold != null && lasts(hold);
    }

    /** Whether any member would hold the stream if it led. Only the members know who does. */
    public boolean mayBeHeld(StreamName stream) {
        Hold hold = holds.get(stream);
        return hold != null && mayLast(hold);
    }

    public boolean mayHoldAny() {
        return holds.values().stream().anyMatch(this::mayLast);
    }

    /** Counts the held streams of such a shape. Any member may lead one whose first member is not ready to. */
    public long count(Predicate<Shape> test, IntPredicate isReady) {
        return holds.values().stream()
                .filter(hold -> isReady.test(likelyLeader(hold)) ? lasts(hold) : mayLast(hold))
                .filter(hold -> test.test(new Shape(hold.quorum(), hold.next(), 0, 0)))
                .count();
    }

    /** Only the leader holds appends, and the first member that is up is handed the stream. */
    private int likelyLeader(Hold hold) {
        int first = hold.quorum().first(nodes::isUp);
        return first == NodeList.NOBODY ? hold.quorum().get(0) : first;
    }

    private boolean lasts(Hold hold) {
        return lastsOn(hold, likelyLeader(hold));
    }

    private boolean mayLast(Hold hold) {
        return lasts(hold) || hold.quorum().count(node -> nodes.isUp(node) && lastsOn(hold, node)) > 0;
    }

    /** A node that has started since the loss cannot time the hold from there. It counts from its start or from the recovery. */
    private boolean lastsOn(Hold hold, int node) {
        return !nodes.isLost(hold.quorum())
                && lastsFrom(hold, Math.min(nodes.get(node).bootedMillis, hold.recoveredMillis()));
    }

    private boolean isOver(Hold hold) {
        return !lastsFrom(hold, hold.recoveredMillis());
    }

    private boolean lastsFrom(Hold hold, long startMillis) {
        return globals.nowMillis < Math.max(hold.untilMillis(), startMillis + Limits.ID_MEMORY_MILLIS) + LAG_MILLIS;
    }

    private void remove(StreamName stream) {
        holds.remove(stream);
        meta.delete(keyOf(stream));
    }

    private static byte[] keyOf(StreamName stream) {
        return Keys.concat(PREFIX, stream.utf8());
    }
}
