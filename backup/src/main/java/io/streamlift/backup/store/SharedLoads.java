package io.streamlift.backup.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A cache of the values that were used last. Threads that want one value at once wait for one load. A failure is not kept. */
final class SharedLoads<K, V> {
    interface Loader<K, V> {
        V load(K key) throws IOException;
    }

    private final LinkedHashMap<K, CompletableFuture<V>> oldestFirst = new LinkedHashMap<>(16, 0.75f, true);
    private final int capacity;
    private final Loader<K, V> loader;

    SharedLoads(int capacity, Loader<K, V> loader) {
        this.capacity = Math.max(1, capacity);
        this.loader = loader;
    }

    V get(K key) throws IOException {
        return await(loading(key));
    }

    void loadSoon(K key) {
        var _ = loading(key);
    }

    /** Throws what the work threw. */
    static <V> V await(CompletableFuture<V> work) throws IOException {
        try {
            return work.join();
        } catch (CompletionException e) {
            switch (requireNonNull(e.getCause())) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                default -> throw e;
            }
        }
    }

    private synchronized CompletableFuture<V> loading(K key) {
        CompletableFuture<V> value = oldestFirst.get(key);
        if (value == null || value.isCompletedExceptionally()) {
            value = CompletableFuture.supplyAsync(() -> load(key), Thread::startVirtualThread);
            oldestFirst.put(key, value);
            if (oldestFirst.size() > capacity) {
                oldestFirst.pollFirstEntry();
            }
        }
        return value;
    }

    private V load(K key) {
        try {
            return loader.load(key);
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }
}
