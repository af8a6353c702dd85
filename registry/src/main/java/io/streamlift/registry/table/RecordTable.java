package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.command.Pipeline;
import io.streamlift.registry.kv.Batch;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.KeyValueStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The records by name, and a copy of each under the first node of its quorum. That node gets the stream's jobs unless it is
 * down, so its pass over them is one sequential read, where keys alone would cost a random read for each.
 */
public final class RecordTable {
    /** The most rows that one scan reads, which keeps a scan to a few milliseconds. */
    public static final int SCAN_ROWS = 8192;

    /** The rows of so many commands stay in memory, which is how long before its command a {@link ReadAhead} may begin. */
    static final int RECENT_COMMANDS = Pipeline.READ_AHEAD;

    static final Family RECORDS = new Family("records", Family.Tuning.LOOKUPS);
    static final Family BY_NODE = new Family("by-node", Family.Tuning.SCANS);

    /** Sees the rows of a scan. */
    public interface Visitor {
        /** Returns false to end the scan after this row. */
        boolean visit(StreamName stream, Row row);
    }

    final CopyCache copies;

    private final KeyValueStore store;
    private final Writes writes;
    private final MovingRows moving;

    private List<Unwritten> unwritten = new ArrayList<>();

    /** Those of the last commands. Only the write of the very last may still be under way. */
    private final Deque<List<Unwritten>> written = new ArrayDeque<>();

    private final AtomicLong commands = new AtomicLong();
    private @Nullable ReadAhead ahead;

    /** The rows in all those lists. They stand in front of the tables, so that reading a record never waits for a write. */
    private final Map<StreamName, Unwritten> recent = new ConcurrentHashMap<>();

    /** For each node, those that have been first in a quorum with it. One that no longer is costs only a wasted scan. */
    private final Map<Integer, BitSet> firsts = new HashMap<>();

    /** A row for the tables, the node that its copy goes under, and the node that it has been under, if any. */
    private record Unwritten(StreamName stream, Row row, byte[] value, int first, int formerFirst) {}

    RecordTable(KeyValueStore store, Writes writes, Meta meta, int movingLimit) {
        this.store = store;
        this.writes = writes;
        copies = new CopyCache(store.withoutWaiting());
        moving = new MovingRows(meta, movingLimit, stream -> rowIn(store, stream));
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
        return row != null ? row : rowIn(store.withoutWaiting(), stream);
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
        Row row = inFront(stream);
        row = row != null || ahead == null ? row : ahead.get(stream);
        return row != null ? row : rowIn(store.withoutWaiting(), stream);
    }

    /** It may run beside a command. */
    public ReadAhead beginReadAhead() {
        return new ReadAhead(this, commands.get(), store.withoutWaiting());
    }

    /** Takes rows for the command being applied, unless they are so old that a write since then may have been forgotten. */
    public boolean use(ReadAhead rows) {
        ahead = rows.table.equals(this) && commands.get() - rows.commands < RECENT_COMMANDS ? rows : null;
        return ahead != null;
    }

    public void replace(StreamName stream, Row before, Row after) {

        if (after.record().isMoving()
                && after.record().quorum().equals(before.record().quorum())) {
            moving.put(stream, after);
        } else {
            write(stream, before, after);
        }
    }

    /** Replaces a row with one of the same epoch. That cannot go among the plans, since a start tells by the epoch which of them stand. */
    public void amend(StreamName stream, Row row) {

        write(stream, row, row);
    }

    static Row rowIn(KeyValueStore store, StreamName stream) {
        byte[] value = store.get(RECORDS, stream.utf8());
        return value == null ? Row.NONE : Row.decode(value);
    }

    private void write(StreamName stream, Row before, Row after) {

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
        // In this order, so that a lookup beside the command finds one of the two.
        moving.remove(stream);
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
        return scanCopies(
                firstsBeside(node, behind),
                range,
                (stream, row) -> !row.record().quorum().contains(node) || visitor.visit(stream, row));
    }

    /** The nodes whose copies {@link #scanNode} reads. They differ between members, so no command may depend on them. */
    public int[] firstsBeside(int node, IntPredicate behind) {
        return firsts.getOrDefault(node, new BitSet()).stream()
                .filter(first -> first == node || behind.test(first))
                .toArray();
    }

    /**
     * Up to so many of the streams whose first node is one of these, in name order. It may run beside commands, and may miss
     * what those change, or a stream that the last one has created or given another first node.
     */
    public List<Map.Entry<StreamName, Row>> readCopies(int[] nodes, NameRange range, int limit) {
        List<Map.Entry<StreamName, Row>> rows = new ArrayList<>();
        if (!range.isEmpty()) {
            scan(
                    new CopyCursor(store.withoutWaiting(), nodes, range),
                    (stream, row) -> rows.add(Map.entry(stream, row)) && rows.size() < limit);
        }
        return rows;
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
        moving.save((stream, row) -> write(stream, row, row));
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
        if (!written.isEmpty()) {
            // This command's write has begun, so the one before has landed.
            written.getLast().forEach(row -> copies.replaced(row.formerFirst(), row.stream()));
        }
        written.add(unwritten);
        if (written.size() > RECENT_COMMANDS) {
            written.remove().forEach(row -> recent.remove(row.stream(), row));
        }
        copies.committed(commands.incrementAndGet());
        ahead = null;
        unwritten = new ArrayList<>();
    }
}
