package io.streamlift.registry.kv;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A {@link KeyValueStore} for the simulator and tests. Families appear on first use. */
public final class MemoryStore implements KeyValueStore {

    private final Map<Family, NavigableMap<byte[], byte[]>> families = new LinkedHashMap<>();

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return entries(family).get(key);
    }

    @Override
    public Cursor forward(Family family, byte[] from, byte @Nullable [] toExclusive) {
        return new MapCursor(range(family, from, toExclusive));
    }

    @Override
    public void write(Batch batch) {
        for (Batch.Change change : batch.changes()) {
            switch (change) {
                case Batch.Put put -> entries(put.family()).put(put.key(), put.value());
                case Batch.Delete delete -> entries(delete.family()).remove(delete.key());
                case Batch.DeleteRange(Family family, byte[] from, byte[] toExclusive) ->
                    range(family, from, toExclusive).clear();
            }
        }
    }

    /** Does nothing: the contents outlive a process, as a disk's do. */
    @Override
    public void close() {}

    private NavigableMap<byte[], byte[]> entries(Family family) {
        return families.computeIfAbsent(family, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }

    private NavigableMap<byte[], byte[]> range(Family family, byte[] from, byte @Nullable [] toExclusive) {
        if (toExclusive == null) {
            return entries(family).tailMap(from, true);
        }
        byte[] end = Arrays.compareUnsigned(from, toExclusive) < 0 ? toExclusive : from;
        return entries(family).subMap(from, true, end, false);
    }

    /** Looks each next key up afresh, so that the store may be written while it is open. */
    private static final class MapCursor implements Cursor {
        private final NavigableMap<byte[], byte[]> range;
        private Map.@Nullable Entry<byte[], byte[]> entry;

        MapCursor(NavigableMap<byte[], byte[]> range) {
            this.range = range;
        }

        @Override
        public boolean next() {
            Map.Entry<byte[], byte[]> next = entry == null ? range.firstEntry() : range.higherEntry(entry.getKey());
            if (next == null) {
                return false;
            }
            entry = next;
            return true;
        }

        @Override
        public byte[] key() {
            return requireNonNull(entry).getKey();
        }

        @Override
        public byte[] value() {
            return requireNonNull(entry).getValue();
        }

        @Override
        public void close() {}
    }
}
