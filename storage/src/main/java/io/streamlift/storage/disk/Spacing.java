package io.streamlift.storage.disk;

import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** Runs tasks on one thread, each no sooner than a fixed time after the last began. The first after a pause waits for nothing. */
final class Spacing implements Executor {
    /** About what parking oversleeps by. */
    private static final long SLACK_NANOS = 60_000;

    private final Executor thread;
    private final long spacingNanos;
    private long dueNanos = System.nanoTime();

    Spacing(Executor thread, long spacingNanos) {
        this.thread = thread;
        this.spacingNanos = spacingNanos;
    }

    @Override
    public void execute(Runnable task) {
        thread.execute(() -> {
            while (dueNanos - System.nanoTime() > SLACK_NANOS) {
                LockSupport.parkNanos(dueNanos - System.nanoTime() - SLACK_NANOS);
            }
            dueNanos = System.nanoTime() + spacingNanos;
            task.run();
        });
    }
}
