package io.streamlift.storage.task;

/** Runs a brief task after a delay, on any thread. */
public interface Scheduler {
    void schedule(long delayMillis, Runnable task);
}
