package io.streamlift.registry.table;

import static java.util.Objects.requireNonNull;

import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The copies of records under several nodes, merged in name order. Its keys are names alone. */
final class CopyCursor implements Cursor {
    private static final class Head implements Comparable<Head> {
        final Cursor cursor;
        byte[] name = Keys.LOWEST;

        Head(Cursor cursor) {
            this.cursor = cursor;
        }

        @Override
        public int compareTo(Head other) {
            return Arrays.compareUnsigned(name, other.name);
        }
    }

    private final List<Cursor> cursors = new ArrayList<>();
    private final Queue<Head> waiting = new PriorityQueue<>();
    private boolean started;
    private @Nullable Head current;

    CopyCursor(KeyValueStore store, int[] nodes, NameRange range) {
        for (int node : nodes) {
            cursors.add(store.forward(
                    RecordTable.BY_NODE, Keys.ofNode(node, range.from()), Keys.ofNode(node, range.toExclusive())));
        }
    }

    @Override
    public boolean next() {
        if (!started) {
            started = true;
            cursors.forEach(cursor -> advance(new Head(cursor)));
        } else if (current != null) {
            advance(current);
        }
        current = waiting.poll();
        return current != null;
    }

    private void advance(Head head) {
        if (head.cursor.next()) {
            head.name = Keys.withoutNode(head.cursor.key());
            waiting.add(head);
        }
    }

    @Override
    public byte[] key() {
        return requireNonNull(current).name;
    }

    @Override
    public byte[] value() {
        return requireNonNull(current).cursor.value();
    }

    @Override
    public void close() {
        cursors.forEach(Cursor::close);
    }
}
