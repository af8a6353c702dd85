package io.streamlift.storage.task;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Runs tasks one at a time and in order, on an executor that promises neither. What only they touch needs no lock. */
public final class Lane implements Executor {
    public static final long POLL_MILLIS = 250;

    private final Executor executor;
    private final Scheduler scheduler;
    private final Queue<Runnable> queue = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean busy = new AtomicBoolean();

    public Lane(Executor executor, Scheduler scheduler) {
        this.executor = executor;
        this.scheduler = scheduler;
    }

    @Override
    public void execute(Runnable task) {
        queue.add(task);
        wake();
    }

    public void after(long delayMillis, Runnable task) {
        if (delayMillis == 0) {
            execute(task);
        } else {
            scheduler.schedule(delayMillis, () -> execute(task));
        }
    }

    /** Tests the condition on the lane, now and then, and runs the task there once it holds. */
    public void until(BooleanSupplier condition, Runnable task) {
        execute(() -> {
            if (condition.getAsBoolean()) {
                task.run();
            } else {
                after(POLL_MILLIS, () -> until(condition, task));
            }
        });
    }

    private void wake() {
        if (!queue.isEmpty() && busy.compareAndSet(false, true)) {
            executor.execute(this::runNext);
        }
    }

    private void runNext() {
        Runnable task = queue.poll();
        if (task != null) {
            task.run();
        }
        busy.set(false);
        wake();
    }
}
