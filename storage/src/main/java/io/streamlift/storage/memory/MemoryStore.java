package io.streamlift.storage.memory;

import static java.util.Objects.requireNonNull;

import io.streamlift.storage.DamagedException;
import io.streamlift.storage.kv.Batch;
import io.streamlift.storage.kv.Cursor;
import io.streamlift.storage.kv.Family;
import io.streamlift.storage.kv.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A {@link KeyValueStore} that remembers how to undo every write since its last flush. Families appear on first use. */
public final class MemoryStore implements KeyValueStore {
    private record Undo(Family family, byte[] key, byte @Nullable [] previous) {}

    private final Map<Family, NavigableMap<byte[], byte[]>> families = new LinkedHashMap<>();
    private final List<List<Undo>> unflushed = new ArrayList<>();
    private final Set<byte[]> rotten = Collections.newSetFromMap(new IdentityHashMap<>());
    private Runnable beforeFlush = () -> {};
    private long sizeBytes;

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        byte[] value = entries(family).get(key);
        return value == null ? null : verified(value);
    }

    @Override
    public List<byte @Nullable []> multiGet(Family family, List<byte[]> keys) {
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        keys.forEach(key -> values.add(get(family, key)));
        return values;
    }

    @Override
    public Cursor forward(Family family, byte[] from, byte @Nullable [] toExclusive) {
        return new MapCursor(range(family, from, toExclusive));
    }

    @Override
    public Cursor backward(Family family, byte[] from, byte @Nullable [] toExclusive) {
        return new MapCursor(range(family, from, toExclusive).descendingMap());
    }

    @Override
    public void write(Batch batch) {
        List<Undo> undo = new ArrayList<>();
        for (Batch.Change change : batch.changes()) {
            switch (change) {
                case Batch.Put put -> undo.add(set(put.family(), put.key(), put.value()));
                case Batch.Delete delete -> undo.add(set(delete.family(), delete.key(), null));
                case Batch.DeleteRange(Family family, byte[] from, byte[] toExclusive) ->
                    List.copyOf(range(family, from, toExclusive).keySet())
                            .forEach(key -> undo.add(set(family, key, null)));
            }
        }
        unflushed.add(undo);
    }

    @Override
    public void flush() {
        beforeFlush.run();
        unflushed.clear();
    }

    @Override
    public long approximateBytes(Family family) {
        return sizeOf(entries(family));
    }

    @Override
    public long approximateBytes(Family family, byte[] from, byte[] toExclusive) {
        return sizeOf(range(family, from, toExclusive));
    }

    /** Only flushes, as a real compaction does first: deleted entries take no space here. */
    @Override
    public void compact(Family family) {
        flush();
    }

    @Override
    public void cancelCompaction() {}

    /** Does nothing: the contents outlive a process, as a disk's do. */
    @Override
    public void close() {}

    /** Loses the latest unflushed writes: half the time all of them, otherwise any number. */
    public void crash(RandomGenerator random) {
        int kept = random.nextBoolean() ? 0 : random.nextInt(unflushed.size() + 1);
        while (unflushed.size() > kept) {
            unflushed.removeLast().reversed().forEach(undo -> set(undo.family(), undo.key(), undo.previous()));
        }
        unflushed.clear();
    }

    /** An independent store with the same contents, of which the same are unflushed. */
    public MemoryStore copy() {
        MemoryStore copy = new MemoryStore();
        families.forEach((family, entries) -> copy.entries(family).putAll(entries));
        copy.unflushed.addAll(unflushed);
        copy.rotten.addAll(rotten);
        copy.sizeBytes = sizeBytes;
        return copy;
    }

    /**
     * Damages one value as a flipped bit would: an unchecked family hands it out changed, and any other throws when it
     * is read. Returns false if the family is empty.
     */
    public boolean damage(Family family, RandomGenerator random) {
        List<byte[]> keys = List.copyOf(entries(family).keySet());
        if (keys.isEmpty()) {
            return false;
        }
        byte[] key = keys.get(random.nextInt(keys.size()));
        byte[] value = requireNonNull(entries(family).get(key)).clone();
        if (family.tuning() == Family.Tuning.UNCHECKED_BULK && value.length > 0) {
            value[random.nextInt(value.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        } else {
            rotten.add(value);
        }
        set(family, key, value);
        return true;
    }

    /** Lets the disk underneath fail a flush, by throwing. */
    void beforeFlush(Runnable check) {
        beforeFlush = check;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    private byte[] verified(byte[] value) {
        if (!rotten.isEmpty() && rotten.contains(value)) {
            throw new DamagedException("a block of the key-value store fails its checksum");
        }
        return value;
    }

    private static long sizeOf(Map<byte[], byte[]> entries) {
        return entries.values().stream().mapToLong(value -> value.length).sum();
    }

    private Undo set(Family family, byte[] key, byte @Nullable [] value) {
        NavigableMap<byte[], byte[]> entries = entries(family);
        byte[] previous = value == null ? entries.remove(key) : entries.put(key, value);
        sizeBytes += (value == null ? 0 : value.length) - (previous == null ? 0 : previous.length);
        return new Undo(family, key, previous);
    }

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
    private final class MapCursor implements Cursor {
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
            return verified(requireNonNull(entry).getValue());
        }

        @Override
        public void close() {}
    }
}
