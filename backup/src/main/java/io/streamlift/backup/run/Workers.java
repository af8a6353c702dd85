package io.streamlift.backup.run;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a bounded number of tasks at once, each on a virtual thread. The first failure is thrown to whoever starts or awaits them. */
public final class Workers {
    private final Semaphore room;
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    private Workers(int limit) {
        room = new Semaphore(limit);
    }

    /**
     * Lets {@code starter} start tasks, and waits for all of them, even if it throws. This is no try-with-resources, because threads that
     * share a failed read throw the same exception, and Java refuses to suppress an exception with itself.
     */
    public static void run(int limit, Consumer<Workers> starter) {
        Workers workers = new Workers(limit);
        try {
            starter.accept(workers);
        } finally {
            workers.room.acquireUninterruptibly(limit);
        }
        workers.throwFailure();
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

    private void throwFailure() {
        switch (failure.get()) {
            case RuntimeException e -> throw e;
            case Error e -> throw e;
            case null, default -> {}
        }
    }
}
