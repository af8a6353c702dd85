package io.streamlift.registry.table;

import io.streamlift.registry.kv.Batch;
import io.streamlift.registry.kv.KeyValueStore;

/** The changes of the command being applied. */
final class Writes {
    private final KeyValueStore store;
    private Batch batch = new Batch();

    Writes(KeyValueStore store) {
        this.store = store;
    }

    Batch batch() {
        return batch;
    }

    void commit() {
        store.write(batch);
        batch = new Batch();
    }
}
