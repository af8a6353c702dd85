package io.streamlift.server.fault;

import io.streamlift.storage.kv.Batch;
import io.streamlift.storage.kv.Cursor;
import io.streamlift.storage.kv.Family;
import io.streamlift.storage.kv.KeyValueStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The key-value store of a {@link SlowVolume}. */
record SlowStore(KeyValueStore store, Throttle reads, Throttle writes) implements KeyValueStore {
    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return reads.pass(store.get(family, key));
    }

    @Override
    public List<byte @Nullable []> multiGet(Family family, List<byte[]> keys) {
        List<byte @Nullable []> values = store.multiGet(family, keys);
        values.forEach(reads::pass);
        return values;
    }

    @Override
    public Cursor forward(Family family, byte[] from, byte @Nullable [] toExclusive) {
        return new SlowCursor(store.forward(family, from, toExclusive), reads);
    }

    @Override
    public Cursor backward(Family family, byte[] from, byte @Nullable [] toExclusive) {
        return new SlowCursor(store.backward(family, from, toExclusive), reads);
    }

    @Override
    public void write(Batch batch) {
        for (Batch.Change change : batch.changes()) {
            if (change instanceof Batch.Put put) {
                writes.pass((long) put.key().length + put.value().length);
            }
        }
        store.write(batch);
    }

    @Override
    public void flush() {
        store.flush();
    }

    @Override
    public long approximateBytes(Family family) {
        return store.approximateBytes(family);
    }

    @Override
    public long approximateBytes(Family family, byte[] from, byte[] toExclusive) {
        return store.approximateBytes(family, from, toExclusive);
    }

    @Override
    public void compact(Family family) {
        store.compact(family);
    }

    @Override
    public void cancelCompaction() {
        store.cancelCompaction();
    }

    @Override
    public void close() {
        store.close();
    }

    private record SlowCursor(Cursor cursor, Throttle reads) implements Cursor {
        @Override
        public boolean next() {
            return cursor.next();
        }

        @Override
        public byte[] key() {
            return cursor.key();
        }

        @Override
        public byte[] value() {
            byte[] value = cursor.value();
            reads.pass(value.length);
            return value;
        }

        @Override
        public void close() {
            cursor.close();
        }
    }
}
