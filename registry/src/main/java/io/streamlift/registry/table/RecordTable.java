package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.kv.Batch;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.KeyValueStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The records by name, and a copy of each under every member of its quorum. The copies make a node's pass over its
 * streams one sequential read, where keys alone would cost a random read for each.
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

    /** Written node by node, since RocksDB inserts a key much faster right after its neighbour. */
    private final Map<Integer, List<Copy>> unwrittenCopies = new TreeMap<>();

    /** A row under one node, or null to remove it. */
    private record Copy(StreamName stream, byte @Nullable [] value) {}

    RecordTable(KeyValueStore store, Writes writes, Meta meta, int movingLimit) {
        this.store = store;
        this.writes = writes;
        moving = new MovingRows(meta, movingLimit, this::inTables);
    }

    /** The row as of the last finished command, or of the one being applied. It may run beside a command. */
    public Row stored(StreamName stream) {
        Row row = moving.get(stream);
        return row != null ? row : inTables(stream);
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
        try (Cursor cursor = store.forward(
                BY_NODE,
                Keys.ofNode(node, wanted.getFirst().utf8()),
                Keys.ofNode(node, Keys.after(wanted.getLast())))) {
            int next = 0;
            for (int rows = 0; next < wanted.size() && rows < ROWS_A_READ * (next + 2) && cursor.next(); rows++) {
                byte[] key = cursor.key();
                for (int order;
                        next < wanted.size() && (order = Keys.compareName(key, wanted.get(next))) >= 0;
                        next++) {
                    if (order == 0 && moving.get(wanted.get(next)) == null) {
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

    private Row inTables(StreamName stream) {
        byte[] bytes = store.get(RECORDS, stream.utf8());
        return bytes == null ? Row.NONE : Row.decode(bytes);
    }

    private void write(StreamName stream, Row before, Row after) {
        moving.replace(stream);
        byte[] value = after.encode();
        writes.batch().put(RECORDS, stream.utf8(), value);
        NodeList quorum = after.record().quorum();
        for (int i = 0; i < quorum.size(); i++) {
            copiesOf(quorum.get(i)).add(new Copy(stream, value));
        }
        NodeList old = before.record().quorum();
        for (int i = 0; i < old.size(); i++) {
            if (!quorum.contains(old.get(i))) {
                copiesOf(old.get(i)).add(new Copy(stream, null));
            }
        }
    }

    /** Visits stored rows in name order. Returns the last name visited, or null if the range ended. */
    public @Nullable StreamName scan(NameRange range, Visitor visitor) {
        return range.isEmpty()
                ? null
                : scan(store.forward(RECORDS, range.from(), range.toExclusive()), StreamName::decode, visitor);
    }

    /** As {@link #scan}, for the streams with this node in their quorum. */
    public @Nullable StreamName scanNode(int node, NameRange range, Visitor visitor) {
        if (range.isEmpty()) {
            return null;
        }
        Cursor cursor = store.forward(BY_NODE, Keys.ofNode(node, range.from()), Keys.ofNode(node, range.toExclusive()));
        return scan(cursor, Keys::nameOfNodeKey, visitor);
    }

    private @Nullable StreamName scan(Cursor cursor, Function<byte[], StreamName> names, Visitor visitor) {
        try (cursor) {
            for (int rows = 1; cursor.next(); rows++) {
                StreamName stream = names.apply(cursor.key());
                Row planned = moving.get(stream);
                if (!visitor.visit(stream, planned != null ? planned : Row.decode(cursor.value()))
                        || rows == SCAN_ROWS) {
                    return stream;
                }
            }
            return null;
        }
    }

    private List<Copy> copiesOf(int node) {
        return unwrittenCopies.computeIfAbsent(node, _ -> new ArrayList<>());
    }

    void save() {
        moving.save((stream, row) -> {
            // Unless this very command has replaced the plan.
            if (current(stream).equals(row)) {
                write(stream, row, row);
            }
        });
        Batch batch = writes.batch();
        unwrittenCopies.forEach((node, copies) -> {
            for (Copy copy : copies) {
                byte[] key = Keys.ofNode(node, copy.stream().utf8());
                if (copy.value() == null) {
                    batch.delete(BY_NODE, key);
                } else {
                    batch.put(BY_NODE, key, copy.value());
                }
            }
        });
        unwrittenCopies.clear();
    }

    void committed() {
        moving.committed();
        inHand.clear();
    }
}
