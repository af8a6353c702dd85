package io.streamlift.storage.engine;

import io.streamlift.storage.journal.Journal;
import io.streamlift.storage.sealed.MemtableFlush;
import io.streamlift.storage.sealed.Progress;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.task.Lane;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spills the store's buffer to disk, which is what lets the journal's segments be reused. It rests between pieces for
 * as long as it will still finish well before the next buffer is full. An idle node has no timer running.
 */
final class Flusher {
    private static final long REST_MILLIS = 8;
    private static final long AWAITED_REST_MILLIS = 3;

    /**
     * How long those who want their seals durable are left to gather, since every spill makes a run. With much longer, the
     * copy of a hot stream does not converge: see journal/catch-up-path.md.
     */
    private static final long GATHER_MILLIS = 400;

    /** A spill should end before the next buffer is this full. */
    private static final double FINISH_BY_FULLNESS = 0.6;

    /** Hurrying costs the journal 10 ms at a time, so it is only for when seals are about to wait for the spill. */
    private static final double HURRY_FULLNESS = 0.5;

    interface Listener {
        void bufferEmptied();

        void spilled(boolean awaited);

        boolean isCrowded();

        boolean isMakingRoom();
    }

    private final SealedStore store;
    private final Journal journal;
    private final EngineSettings settings;
    private final Workers workers;
    private final Lane lane;
    private final InstantSource clock;
    private final Listener listener;

    // Guarded by this, which is never held during I/O.
    private @Nullable Progress flushed;
    private boolean spilling;
    private boolean timerSet;
    private boolean shrinkTimerSet;
    private boolean overdue;
    private final List<Runnable> awaitingThis = new ArrayList<>();
    private final List<Runnable> awaitingNext = new ArrayList<>();

    Flusher(
            SealedStore store,
            Journal journal,
            EngineSettings settings,
            Workers workers,
            InstantSource clock,
            Listener listener) {
        this.store = store;
        this.journal = journal;
        this.settings = settings;
        this.workers = workers;
        this.clock = clock;
        this.listener = listener;
        lane = new Lane(workers.flusher(), workers.scheduler());
    }

    synchronized void consider() {
        if (spilling || !hasWork() || listener.isMakingRoom()) {
            return;
        }
        if (flushed == null || (isDue(flushed) && !listener.isCrowded())) {
            spilling = true;
            overdue = false;
            awaitingThis.addAll(awaitingNext);
            awaitingNext.clear();
            MemtableFlush spill = store.beginSpill(clock.millis());
            lane.execute(() -> step(spill));
            listener.bufferEmptied();
        } else if (!timerSet && !overdue) {
            timerSet = true;
            workers.scheduler().schedule(settings.flushMillis(), this::timeUp);
        }
    }

    /** Runs the task, which must not block, once every seal applied so far is durable. */
    synchronized void afterFlush(Runnable task) {
        if (store.fullness() > 0) {
            awaitingNext.add(task);
            if (awaitingNext.size() == 1) {
                workers.scheduler().schedule(GATHER_MILLIS, this::gathered);
            }
        } else if (spilling) {
            awaitingThis.add(task);
        } else {
            task.run();
        }
    }

    /** Runs the task, which must not block, unless a spill is under way or is waiting for room to be made. */
    synchronized void unlessSpilling(Runnable task) {
        if (!spilling && !listener.isMakingRoom()) {
            task.run();
        }
    }

    private boolean hasWork() {
        return store.fullness() > 0 || !store.progress().equals(flushed);
    }

    private boolean isDue(Progress durable) {
        return overdue
                || store.fullness() >= 1
                || store.progress().replayFrom() - durable.replayFrom() >= settings.flushBytes();
    }

    private synchronized void timeUp() {
        timerSet = false;
        overdue = store.fullness() > 0 || (!spilling && hasWork());
        consider();
    }

    private synchronized void gathered() {
        overdue |= !awaitingNext.isEmpty();
        consider();
    }

    private void step(MemtableFlush spill) {
        if (spill.step(store.fullness() > Math.max(HURRY_FULLNESS, spill.done()))) {
            journal.release(spill.covers().replayFrom());
            finished(spill.covers());
        } else {
            lane.after(restMillis(spill), () -> step(spill));
        }
    }

    private synchronized long restMillis(MemtableFlush spill) {
        if (spill.done() * FINISH_BY_FULLNESS < store.fullness()) {
            return 0;
        }
        return awaitingThis.isEmpty() && awaitingNext.isEmpty() ? REST_MILLIS : AWAITED_REST_MILLIS;
    }

    private synchronized void finished(Progress covered) {
        flushed = covered;
        spilling = false;
        listener.spilled(!awaitingThis.isEmpty());
        awaitingThis.forEach(Runnable::run);
        awaitingThis.clear();
        watchForQuiet();
        consider();
    }

    private void watchForQuiet() {
        if (!shrinkTimerSet) {
            shrinkTimerSet = true;
            Progress seen = flushed;
            workers.scheduler().schedule(settings.shrinkMillis(), () -> shrinkIfQuietSince(seen));
        }
    }

    private synchronized void shrinkIfQuietSince(@Nullable Progress seen) {
        shrinkTimerSet = false;
        if (seen == null || !seen.equals(flushed)) {
            watchForQuiet();
        } else if (journal.durablePosition() == seen.replayFrom()) {
            journal.shrink();
            lane.execute(store.cache()::clear);
        }
    }
}
