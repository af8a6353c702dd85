package io.streamlift.storage.engine;

/** Runs a brief task after a delay, on any thread. */
public interface Scheduler {
    void schedule(long delayMillis, Runnable task);
}
