package io.streamlift.registry.table;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.KeyValueStore;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A stretch of one node's copies of records, packed into one array, so that a million rows cost the collector nothing. */
final class CopyPage {
    private final byte[] data;

    /** Where each row's name begins, and then its value. The last is the end of the data. */
    private final int[] offsets;

    private final BitSet replaced = new BitSet();

    private CopyPage(byte[] data, int[] offsets) {
        this.data = data;
        this.offsets = offsets;
    }

    /** Reads up to so many of the node's rows in the range. Null if it has none. */
    static @Nullable CopyPage read(KeyValueStore store, int node, NameRange range, int limit) {
        WireWriter out = new WireWriter(64 * limit);
        int[] offsets = new int[2 * limit + 1];
        int filled = 0;
        try (Cursor cursor = store.forward(
                RecordTable.BY_NODE, Keys.ofNode(node, range.from()), Keys.ofNode(node, range.toExclusive()))) {
            while (filled < 2 * limit && cursor.next()) {
                byte[] key = cursor.key();
                byte[] value = cursor.value();
                out.raw(key, Integer.BYTES, key.length - Integer.BYTES);
                offsets[++filled] = out.size();
                out.raw(value, 0, value.length);
                offsets[++filled] = out.size();
            }
        }
        return filled == 0 ? null : new CopyPage(out.toByteArray(), Arrays.copyOf(offsets, filled + 1));
    }

    int rows() {
        return offsets.length / 2;
    }

    int sizeBytes() {
        return data.length + Integer.BYTES * offsets.length;
    }

    boolean endsBefore(StreamName stream) {
        return compare(rows() - 1, stream) < 0;
    }

    /** Null if the page lacks the stream, or its row has been replaced. */
    @Nullable
    Row get(StreamName stream, SharedRows shared) {
        int index = indexOf(stream);
        if (index < 0 || replaced.get(index)) {
            return null;
        }
        int start = offsets[2 * index + 1];
        return shared.decode(data, start, offsets[2 * index + 2]);
    }

    void markReplaced(StreamName stream) {
        int index = indexOf(stream);
        if (index >= 0) {
            replaced.set(index);
        }
    }

    private int indexOf(StreamName stream) {
        int low = 0;
        int high = rows() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = compare(middle, stream);
            if (order == 0) {
                return middle;
            }
            if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -1;
    }

    private int compare(int index, StreamName stream) {
        byte[] name = stream.utf8();
        return Arrays.compareUnsigned(data, offsets[2 * index], offsets[2 * index + 1], name, 0, name.length);
    }
}
