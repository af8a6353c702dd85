package io.streamlift.registry.table;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.KeyValueStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** For each node, the streams whose records have left it out and whose copies it may still hold. */
public final class DropTable {
    static final Family DROPS = new Family("drops", Family.Tuning.LOOKUPS);

    private static final int NOT_LISTED = 0;

    private record Copy(int node, StreamName stream) {
        byte[] key() {
            return Keys.ofNode(node, stream.utf8());
        }
    }

    private final KeyValueStore store;
    private final Writes writes;
    private final NodeTable nodes;
    private final Map<Copy, Integer> unwritten = new HashMap<>();

    DropTable(KeyValueStore store, Writes writes, NodeTable nodes) {
        this.store = store;
        this.writes = writes;
        this.nodes = nodes;
    }

    /** Notes that this epoch left the node out. The epoch before listed it, so there is no such note yet. */
    public void add(int node, StreamName stream, int epoch) {
        Copy copy = new Copy(node, stream);
        byte[] value = new byte[Integer.BYTES];
        Bytes.putInt(value, 0, epoch);
        writes.batch().put(DROPS, copy.key(), value);
        unwritten.put(copy, epoch);
        nodes.edit(node).toDrop++;
    }

    /** Removes the note unless it is from after this epoch: the node may have been given a new copy meanwhile. */
    public void remove(int node, StreamName stream, int asOfEpoch) {
        Copy copy = new Copy(node, stream);
        int leftOutAt = nodes.get(node).toDrop == 0 ? NOT_LISTED : leftOutAt(copy);
        if (leftOutAt != NOT_LISTED && leftOutAt <= asOfEpoch) {
            writes.batch().delete(DROPS, copy.key());
            unwritten.put(copy, NOT_LISTED);
            nodes.edit(node).toDrop--;
        }
    }

    public void removeAll(int node) {
        writes.batch().deleteRange(DROPS, Keys.ofNode(node, Keys.LOWEST), Keys.ofNode(node, Keys.HIGHEST));
        nodes.edit(node).toDrop = 0;
    }

    /** The node's next streams, in name order. */
    public List<StreamName> list(int node, @Nullable StreamName after, int limit) {
        List<StreamName> streams = new ArrayList<>();
        try (Cursor cursor =
                store.forward(DROPS, Keys.ofNode(node, Keys.after(after)), Keys.ofNode(node, Keys.HIGHEST))) {
            while (streams.size() < limit && cursor.next()) {
                streams.add(StreamName.decode(Keys.withoutNode(cursor.key())));
            }
        }
        return streams;
    }

    private int leftOutAt(Copy copy) {
        Integer epoch = unwritten.get(copy);
        if (epoch != null) {
            return epoch;
        }
        byte[] value = store.get(DROPS, copy.key());
        return value == null ? NOT_LISTED : Bytes.getInt(value, 0);
    }

    void committed() {
        unwritten.clear();
    }
}
