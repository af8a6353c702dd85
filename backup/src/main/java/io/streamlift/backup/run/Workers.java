package io.streamlift.backup.run;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs a bounded number of tasks at once, each on a virtual thread. The first failure is thrown to whoever starts or awaits them. */
public final class Workers implements AutoCloseable {
    private final int limit;
    private final Semaphore room;
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    public Workers(int limit) {
        this.limit = limit;
        room = new Semaphore(limit);
    }

    /** Waits for room. */
    public void start(Runnable task) {
        throwFailure();
        room.acquireUninterruptibly();
        Thread.startVirtualThread(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            } finally {
                room.release();
            }
        });
    }

    /** Waits for every task. */
    @Override
    public void close() {
        room.acquireUninterruptibly(limit);
        throwFailure();
    }

    private void throwFailure() {
        switch (failure.getAndSet(null)) {
            case RuntimeException e -> throw e;
            case Error e -> throw e;
            case null, default -> {}
        }
    }
}
