package io.streamlift.storage.engine;

import io.streamlift.storage.journal.Journal;
import io.streamlift.storage.kv.KeyValueStore;
import io.streamlift.storage.sealed.Progress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Flushes the store, which is what lets the journal's segments be reused. An idle node has no timer running. */
final class Flusher {
    private static final long GATHER_MILLIS = 100;

    private final KeyValueStore store;
    private final Journal journal;
    private final SealWriter writer;
    private final EngineSettings settings;
    private final Workers workers;

    // Guarded by this, which is never held during I/O.
    private @Nullable Progress flushed;
    private boolean flushing;
    private boolean timerSet;
    private boolean overdue;
    private List<Runnable> waiting = new ArrayList<>();

    Flusher(KeyValueStore store, Journal journal, SealWriter writer, EngineSettings settings, Workers workers) {
        this.store = store;
        this.journal = journal;
        this.writer = writer;
        this.settings = settings;
        this.workers = workers;
    }

    synchronized void consider() {
        Progress written = writer.progress();
        if (flushing || written.equals(flushed)) {
            return;
        }
        if (flushed == null || overdue || written.replayFrom() - flushed.replayFrom() >= settings.flushBytes()) {
            flushing = true;
            overdue = false;
            workers.flusher().execute(this::flush);
        } else if (!timerSet) {
            timerSet = true;
            workers.scheduler().schedule(settings.flushMillis(), this::timeUp);
        }
    }

    /** Runs the task once all that has been written so far is durable. */
    synchronized void afterFlush(Runnable task) {
        waiting.add(task);
        if (waiting.size() == 1) {
            workers.scheduler().schedule(GATHER_MILLIS, () -> workers.flusher().execute(this::flushForWaiting));
        }
    }

    private void flushForWaiting() {
        List<Runnable> served;
        synchronized (this) {
            served = waiting;
            waiting = new ArrayList<>();
        }
        store.flush();
        served.forEach(Runnable::run);
    }

    private synchronized void timeUp() {
        timerSet = false;
        overdue = !writer.progress().equals(flushed);
        consider();
    }

    private void flush() {
        // Read first: what is written during the flush may or may not be part of it.
        Progress covered = writer.progress();
        store.flush();
        journal.release(covered.replayFrom());
        workers.scheduler().schedule(settings.shrinkMillis(), () -> {
            if (journal.durablePosition() == covered.replayFrom()) {
                journal.shrink();
            }
        });
        finished(covered);
    }

    private synchronized void finished(Progress covered) {
        flushed = covered;
        flushing = false;
        consider();
    }
}
