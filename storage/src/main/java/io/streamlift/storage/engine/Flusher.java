package io.streamlift.storage.engine;

import io.streamlift.storage.journal.Journal;
import io.streamlift.storage.kv.KeyValueStore;
import io.streamlift.storage.sealed.Progress;
import org.jspecify.annotations.Nullable;

/** Flushes the store, which is what lets the journal's segments be reused. An idle node has no timer running. */
final class Flusher {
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
