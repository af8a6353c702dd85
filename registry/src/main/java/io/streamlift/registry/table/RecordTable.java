package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.kv.Batch;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.KeyValueStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The records by name, and a copy of each under the first node of its quorum. That node gets the stream's jobs unless it is
 * down, so its pass over them is one sequential read, where keys alone would cost a random read for each.
 */
public final class RecordTable {
    /** The most rows that one scan reads, which keeps a scan to a few milliseconds. */
    public static final int SCAN_ROWS = 8192;

    /** Opening a scan costs about two reads, and each row of it about an eighth of one. */
    private static final int MIN_READ_AHEAD = 4;

    private static final int ROWS_A_READ = 8;

    static final Family RECORDS = new Family("records", Family.Tuning.LOOKUPS);
    static final Family BY_NODE = new Family("by-node", Family.Tuning.SCANS);

    /** Sees the rows of a scan. */
    public interface Visitor {
        /** Returns false to end the scan after this row. */
        boolean visit(StreamName stream, Row row);
    }

    private final KeyValueStore store;
    private final Writes writes;
    private final MovingRows moving;

    /** The rows that the command being applied has changed, or has read ahead. */
    private final Map<StreamName, Row> inHand = new HashMap<>();

    private List<Unwritten> unwritten = new ArrayList<>();

    /** Those of the last command, whose write may still be under way. */
    private List<Unwritten> beingWritten = List.of();

    /** The rows in those two lists. They stand in front of the tables, so that reading a record never waits for a write. */
    private final Map<StreamName, Unwritten> recent = new ConcurrentHashMap<>();

    /** For each node, those that have been first in a quorum with it. One that no longer is costs only a wasted scan. */
    private final Map<Integer, BitSet> firsts = new HashMap<>();

    /** A row for the tables, the node that its copy goes under, and the node that it has been under, if any. */
    private record Unwritten(StreamName stream, Row row, byte[] value, int first, int formerFirst) {}

    RecordTable(KeyValueStore store, Writes writes, Meta meta, int movingLimit) {
        this.store = store;
        this.writes = writes;
        moving = new MovingRows(meta, movingLimit, this::inTables);
    }

    /** After a start, it must be told of the quorums that are stored. */
    void noteQuorum(NodeList quorum) {
        for (int i = 0; i < quorum.size(); i++) {
            firsts.computeIfAbsent(quorum.get(i), _ -> new BitSet()).set(quorum.get(0));
        }
    }

    /** The row as of the last finished command, or of the one being applied. It may run beside a command. */
    public Row stored(StreamName stream) {
        Row row = inFront(stream);
        return row != null ? row : rowOf(store.withoutWaiting().get(RECORDS, stream.utf8()));
    }

    private @Nullable Row inFront(StreamName stream) {
        Row planned = moving.get(stream);
        if (planned != null) {
            return planned;
        }
        Unwritten written = recent.get(stream);
        return written == null ? null : written.row();
    }

    /** The row with the changes of the command being applied. */
    public Row current(StreamName stream) {
        Row row = inHand.get(stream);
        return row != null ? row : stored(stream);
    }

    /**
     * Says that the command is about to ask for these streams of a node. Those of a job lie close together among its copies,
     * where one short scan costs a fraction of a read for each.
     */
    public void readAhead(int node, List<StreamName> streams) {
        if (streams.size() < MIN_READ_AHEAD) {
            return;
        }
        List<StreamName> wanted = streams.stream().sorted().toList();
        try (Cursor cursor = store.withoutWaiting()
                .forward(
                        BY_NODE,
                        Keys.ofNode(node, wanted.getFirst().utf8()),
                        Keys.ofNode(node, Keys.after(wanted.getLast())))) {
            int next = 0;
            for (int rows = 0; next < wanted.size() && rows < ROWS_A_READ * (next + 2) && cursor.next(); rows++) {
                byte[] key = cursor.key();
                for (int order;
                        next < wanted.size() && (order = Keys.compareName(key, wanted.get(next))) >= 0;
                        next++) {
                    if (order == 0 && inFront(wanted.get(next)) == null) {
                        inHand.putIfAbsent(wanted.get(next), Row.decode(cursor.value()));
                    }
                }
            }
        }
    }

    public void replace(StreamName stream, Row before, Row after) {
        inHand.put(stream, after);
        if (after.record().isMoving()
                && after.record().quorum().equals(before.record().quorum())) {
            moving.put(stream, after);
        } else {
            write(stream, before, after);
        }
    }

    /** Replaces a row with one of the same epoch. That cannot go among the plans, since a start tells by the epoch which of them stand. */
    public void amend(StreamName stream, Row row) {
        inHand.put(stream, row);
        write(stream, row, row);
    }

    private Row inTables(StreamName stream) {
        return rowOf(store.get(RECORDS, stream.utf8()));
    }

    private static Row rowOf(byte @Nullable [] value) {
        return value == null ? Row.NONE : Row.decode(value);
    }

    private void write(StreamName stream, Row before, Row after) {
        moving.replace(stream);
        NodeList quorum = after.record().quorum();
        noteQuorum(quorum);
        Unwritten row = new Unwritten(
                stream,
                after,
                after.encode(),
                quorum.get(0),
                before.record().quorum().first(_ -> true));
        unwritten.add(row);
        recent.put(stream, row);
    }

    /** Visits stored rows in name order. Returns the last name visited, or null if the range ended. */
    public @Nullable StreamName scan(NameRange range, Visitor visitor) {
        return range.isEmpty() ? null : scan(store.forward(RECORDS, range.from(), range.toExclusive()), visitor);
    }

    /**
     * As {@link #scan}, for the streams with this node in their quorum. Those in which it is not first are visited only if
     * the first is among {@code behind}.
     */
    public @Nullable StreamName scanNode(int node, IntPredicate behind, NameRange range, Visitor visitor) {
        return scanNode(store, node, behind, range, visitor);
    }

    /** As {@link #scanNode}, but it may miss a stream that the last command has created or given another first node. */
    public @Nullable StreamName scanNodeWithoutWaiting(
            int node, IntPredicate behind, NameRange range, Visitor visitor) {
        return scanNode(store.withoutWaiting(), node, behind, range, visitor);
    }

    private @Nullable StreamName scanNode(
            KeyValueStore from, int node, IntPredicate behind, NameRange range, Visitor visitor) {
        if (range.isEmpty()) {
            return null;
        }
        int[] nodes = firsts.getOrDefault(node, new BitSet()).stream()
                .filter(first -> first == node || behind.test(first))
                .toArray();
        return scan(
                new CopyCursor(from, nodes, range),
                (stream, row) -> !row.record().quorum().contains(node) || visitor.visit(stream, row));
    }

    /** As {@link #scan}, for the streams whose first node is one of these. */
    public @Nullable StreamName scanCopies(int[] nodes, NameRange range, Visitor visitor) {
        return range.isEmpty() ? null : scan(new CopyCursor(store, nodes, range), visitor);
    }

    private @Nullable StreamName scan(Cursor cursor, Visitor visitor) {
        try (cursor) {
            for (int rows = 1; cursor.next(); rows++) {
                StreamName stream = StreamName.decode(cursor.key());
                Row newer = inFront(stream);
                if (!visitor.visit(stream, newer != null ? newer : Row.decode(cursor.value())) || rows == SCAN_ROWS) {
                    return stream;
                }
            }
            return null;
        }
    }

    void save() {
        moving.save((stream, row) -> {
            // Unless this very command has replaced the plan.
            if (current(stream).equals(row)) {
                write(stream, row, row);
            }
        });
        Batch batch = writes.batch();
        // RocksDB inserts a key much faster right after its neighbour. The sort is stable, so a stream's last row wins.
        unwritten.sort(Comparator.comparing(Unwritten::stream));
        unwritten.forEach(row -> batch.put(RECORDS, row.stream().utf8(), row.value()));
        for (Unwritten row : unwritten) {
            if (row.formerFirst() != row.first() && row.formerFirst() != NodeList.NOBODY) {
                batch.delete(
                        BY_NODE, Keys.ofNode(row.formerFirst(), row.stream().utf8()));
            }
            batch.put(BY_NODE, Keys.ofNode(row.first(), row.stream().utf8()), row.value());
        }
    }

    void committed() {
        moving.committed();
        // This command's write has waited for the one before.
        beingWritten.forEach(row -> recent.remove(row.stream(), row));
        beingWritten = unwritten;
        unwritten = new ArrayList<>();
        inHand.clear();
    }
}
