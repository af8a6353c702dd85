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
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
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

    private List<HeldRow> unwritten = new ArrayList<>();

    /** Those of the last commands. Only the write of the very last may still be under way. */
    private final Deque<List<HeldRow>> written = new ArrayDeque<>();

    /** Those of earlier commands, which are yet to be taken out of {@link #held}. */
    private final Queue<List<HeldRow>> expired = new ConcurrentLinkedQueue<>();

    private final AtomicLong commands = new AtomicLong();
    private @Nullable ReadAhead ahead;

    /** The rows in all those lists, and the plans. They stand in front of the tables, so that reading a record never waits for a write. */
    private final Map<StreamName, HeldRow> held = new ConcurrentHashMap<>();

    private final SharedRows sharedPlans = new SharedRows();
    private final SharedRows sharedWrites = new SharedRows();

    /** The quorum that was noted last. */
    private NodeList noted = NodeList.EMPTY;

    /** For each node, those that have been first in a quorum with it. One that no longer is costs only a wasted scan. */
    private final Map<Integer, BitSet> firsts = new HashMap<>();

    RecordTable(KeyValueStore store, Writes writes, Meta meta, int movingLimit) {
        this.store = store;
        this.writes = writes;
        copies = new CopyCache(store.withoutWaiting());
        moving = new MovingRows(meta, movingLimit, held, stream -> rowIn(store, stream));
    }

    /** After a start, it must be told of the quorums that are stored. */
    void noteQuorum(NodeList quorum) {
        if (quorum.equals(noted)) {
            return;
        }
        noted = quorum;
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
        HeldRow newer = held.get(stream);
        return newer == null ? null : newer.row;
    }

    /** The row with the changes of the command being applied. */
    public Row current(StreamName stream) {
        Row row = inFront(stream);
        row = row != null || ahead == null ? row : ahead.get(stream);
        return row != null ? row : rowIn(store.withoutWaiting(), stream);
    }

    /** It may run beside a command. Every command has one, so it also lets go of old rows, which spares the thread that applies them. */
    public ReadAhead beginReadAhead() {
        for (List<HeldRow> rows = expired.poll(); rows != null; rows = expired.poll()) {
            rows.forEach(row -> held.remove(row.stream, row));
        }
        return new ReadAhead(this, commands.get(), store.withoutWaiting());
    }

    /** Takes rows for the command being applied, unless they are so old that a write since then may have been forgotten. */
    public boolean use(ReadAhead rows) {
        ahead = rows.table.equals(this) && commands.get() - rows.commands < RECENT_COMMANDS ? rows : null;
        return ahead != null;
    }

    /** What has been read ahead for the command being applied. */
    @Nullable
    ReadAhead ahead() {
        return ahead;
    }

    /** Returns the row as it is kept, which is equal to {@code after}. */
    public Row replace(StreamName stream, Row before, Row after) {
        if (!after.record().isMoving()
                || !after.record().quorum().equals(before.record().quorum())) {
            return write(stream, before, after);
        }
        Row plan = sharedPlans.share(after);
        moving.put(stream, plan, sharedPlans.value());
        return plan;
    }

    /** Replaces a row with one of the same epoch. That cannot go among the plans, since a start tells by the epoch which of them stand. */
    public void amend(StreamName stream, Row row) {

        write(stream, row, row);
    }

    static Row rowIn(KeyValueStore store, StreamName stream) {
        byte[] value = store.get(RECORDS, stream.utf8());
        return value == null ? Row.NONE : Row.decode(value);
    }

    private Row write(StreamName stream, Row before, Row after) {
        Row row = sharedWrites.share(after);
        noteQuorum(row.record().quorum());
        HeldRow next = new HeldRow(
                stream, row, sharedWrites.value(), before.record().quorum().first(_ -> true), null);
        unwritten.add(next);
        HeldRow earlier = held.put(stream, next);
        if (earlier != null && earlier.group != null) {
            moving.replacedIn(earlier.group);
        }
        return row;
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
        List<HeldRow> rows = unwritten;
        writes.batch().defer(batch -> addTo(batch, rows));
    }

    private static void addTo(Batch batch, List<HeldRow> unsorted) {
        // RocksDB inserts a key much faster right after its neighbour. The sort is stable, so a stream's last row wins.
        List<HeldRow> rows = new ArrayList<>(unsorted);
        rows.sort((one, other) -> one.stream.compareTo(other.stream));
        rows.forEach(row -> batch.put(RECORDS, row.stream.utf8(), row.value));
        for (HeldRow row : rows) {
            if (row.formerFirst != row.first() && row.formerFirst != NodeList.NOBODY) {
                batch.delete(BY_NODE, Keys.ofNode(row.formerFirst, row.stream.utf8()));
            }
            batch.put(BY_NODE, Keys.ofNode(row.first(), row.stream.utf8()), row.value);
        }
    }

    void committed() {

        moving.committed();
        if (!written.isEmpty()) {
            // This command's write has begun, so the one before has landed.
            written.getLast().forEach(row -> copies.replaced(row.formerFirst, row.stream));
        }
        written.add(unwritten);
        if (written.size() > RECENT_COMMANDS) {
            expired.add(written.remove());
        }
        copies.committed(commands.incrementAndGet());
        ahead = null;
        unwritten = new ArrayList<>();
    }
}
