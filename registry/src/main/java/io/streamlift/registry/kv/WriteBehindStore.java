package io.streamlift.registry.kv;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Carries out each write on another thread, while the caller prepares the next. Inserting into RocksDB is two fifths of the work of a
 * move. At most one write is under way, and reads wait for it, except those of {@link #withoutWaiting}. If it fails, so does every
 * later call. One thread may write, and any may read.
 */
public final class WriteBehindStore implements KeyValueStore {
    private final KeyValueStore store;
    private final Executor writer;
    private volatile @Nullable FutureTask<?> last;

    /** Whoever needs a write that the executor has not begun does it itself. */
    public WriteBehindStore(KeyValueStore store, Executor writer) {
        this.store = store;
        this.writer = writer;
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        awaitWritten();
        return store.get(family, key);
    }

    @Override
    public Cursor forward(Family family, byte[] from, byte @Nullable [] toExclusive) {
        awaitWritten();
        return store.forward(family, from, toExclusive);
    }

    @Override
    public void write(Batch batch) {
        FutureTask<?> previous = last;
        if (previous != null && !previous.isDone()) {
            // The caller would only wait.
            batch.complete();
        }
        awaitWritten();
        FutureTask<?> next = new FutureTask<>(() -> store.write(batch), true);
        last = next;
        writer.execute(next);
    }

    @Override
    public KeyValueStore withoutWaiting() {
        return store;
    }

    /** Returns once the store underneath has every earlier write. An interrupt does not end the wait, since the store may be closed next. */
    public void awaitWritten() {
        FutureTask<?> task = last;
        if (task == null) {
            return;
        }
        task.run();
        boolean interrupted = false;
        try {
            while (true) {
                try {
                    task.get();
                    return;
                } catch (InterruptedException e) {
                    interrupted = true;
                } catch (ExecutionException e) {
                    throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
                }
            }
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    @Override
    public void close() {
        try (store) {
            awaitWritten();
        }
    }
}
