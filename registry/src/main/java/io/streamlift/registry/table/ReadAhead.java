package io.streamlift.registry.table;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.kv.KeyValueStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows and notes that one command will need. Any one thread may read them while earlier commands are applied. Those may replace some,
 * which does no harm as long as the tables still have the newer ones in memory, and {@link RecordTable} checks that.
 */
public final class ReadAhead {
    final RecordTable table;

    /** How many commands that table had finished before anything was read. */
    final long commands;

    private final KeyValueStore store;
    private final Map<StreamName, Row> rows = new HashMap<>();
    private final Map<DropTable.Copy, DropTable.Note> notes = new HashMap<>();

    ReadAhead(RecordTable table, long commands, KeyValueStore store) {
        this.table = table;
        this.commands = commands;
        this.store = store;
    }

    public void read(StreamName stream) {
        rows.computeIfAbsent(stream, _ -> RecordTable.rowIn(store, stream));
    }

    /** For streams of one of the node's jobs, which mostly lie among its copies. */
    public void readOfNode(int node, List<StreamName> streams) {
        if (!streams.isEmpty()) {
            table.copies.read(node, streams.stream().sorted().toList(), commands, rows);
        }
        streams.forEach(this::read);
    }

    /** Reads the note of a copy that the node has been left with. */
    public void readNote(int node, StreamName stream) {
        notes.computeIfAbsent(new DropTable.Copy(node, stream), copy -> DropTable.noteIn(store, copy));
    }

    DropTable.@Nullable Note get(DropTable.Copy copy) {
        return notes.get(copy);
    }

    @Nullable
    Row get(StreamName stream) {
        return rows.get(stream);
    }
}
