package io.streamlift.registry.table;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.KeyValueStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows that one command will need. Any one thread may read them while earlier commands are applied. Those may replace some,
 * which does no harm as long as {@link RecordTable} still has the newer rows in memory, and it checks that.
 */
public final class ReadAhead {
    /** Opening a scan costs about two reads, and each row of it about a sixteenth of one. */
    private static final int MIN_FOR_A_SCAN = 4;

    private static final int ROWS_A_READ = 16;

    final RecordTable table;

    /** How many commands that table had finished before anything was read. */
    final long commands;

    private final KeyValueStore store;
    private final Map<StreamName, Row> rows = new HashMap<>();

    ReadAhead(RecordTable table, long commands, KeyValueStore store) {
        this.table = table;
        this.commands = commands;
        this.store = store;
    }

    public void read(StreamName stream) {
        rows.computeIfAbsent(stream, _ -> RecordTable.rowIn(store, stream));
    }

    /** For streams of one of the node's jobs. They lie close together among its copies, where a short scan finds them. */
    public void readOfNode(int node, List<StreamName> streams) {
        if (streams.size() >= MIN_FOR_A_SCAN) {
            scan(node, streams.stream().sorted().toList());
        }
        streams.forEach(this::read);
    }

    @Nullable
    Row get(StreamName stream) {
        return rows.get(stream);
    }

    private void scan(int node, List<StreamName> wanted) {
        try (Cursor cursor = store.forward(
                RecordTable.BY_NODE,
                Keys.ofNode(node, wanted.getFirst().utf8()),
                Keys.ofNode(node, Keys.after(wanted.getLast())))) {
            int next = 0;
            for (int seen = 0; next < wanted.size() && seen < ROWS_A_READ * (next + 2) && cursor.next(); seen++) {
                byte[] key = cursor.key();
                for (int order;
                        next < wanted.size() && (order = Keys.compareName(key, wanted.get(next))) >= 0;
                        next++) {
                    if (order == 0) {
                        rows.put(wanted.get(next), Row.decode(cursor.value()));
                    }
                }
            }
        }
    }
}
