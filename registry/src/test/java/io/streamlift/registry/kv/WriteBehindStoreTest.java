package io.streamlift.registry.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WriteBehindStoreTest {
    private static final Family FAMILY = new Family("rows", Family.Tuning.LOOKUPS);
    private static final byte[] KEY = {1};

    @Test
    void onlyAReadThatDoesNotWaitLacksAWriteAndOnlyTheLast() {
        KeyValueStore store = new WriteBehindStore(new MemoryStore(), _ -> {});

        store.write(put(1));
        store.write(put(2));

        assertThat(store.withoutWaiting().get(FAMILY, KEY)).containsExactly(1);
        assertThat(store.get(FAMILY, KEY)).containsExactly(2);
    }

    @Test
    void afterAWriteHasFailedNothingMoreIsWrittenOrRead() {
        KeyValueStore store = new WriteBehindStore(new FullDisk(), Runnable::run);

        store.write(put(1));

        assertThatThrownBy(() -> store.write(put(2))).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> store.get(FAMILY, KEY)).isInstanceOf(UncheckedIOException.class);
    }

    private static Batch put(int value) {
        Batch batch = new Batch();
        batch.put(FAMILY, KEY, new byte[] {(byte) value});
        return batch;
    }

    private static final class FullDisk implements KeyValueStore {
        private final MemoryStore empty = new MemoryStore();

        @Override
        public byte @Nullable [] get(Family family, byte[] key) {
            return empty.get(family, key);
        }

        @Override
        public Cursor forward(Family family, byte[] from, byte @Nullable [] toExclusive) {
            return empty.forward(family, from, toExclusive);
        }

        @Override
        public void write(Batch batch) {
            throw new UncheckedIOException(new IOException("no space left"));
        }

        @Override
        public void close() {}
    }
}
