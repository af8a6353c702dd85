package io.streamlift.storage.engine;

import io.streamlift.storage.journal.Journal;
import io.streamlift.storage.sealed.MemtableFlush;
import io.streamlift.storage.sealed.Progress;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.task.Lane;
import io.streamlift.storage.task.WritePacer;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spills the store's buffer to disk, which is what lets the journal's segments be reused. It grows more urgent
 * as the next buffer fills. An idle node has no timer running.
 */
final class Flusher {

    /** How long those who want their seals durable are left to gather, since every spill makes a run. */
    private static final long GATHER_MILLIS = 400;

    // In a long wave they gather up to this many times as long, for as long as more come. That begins at this many runs
    // of history,
    // and ends at this many waiters, since each holds a place among its leader's moves.
    private static final int MAX_GATHERINGS = 4;
    private static final int MANY_RUNS = 16;
    private static final int MANY_WAITERS = 128;

    /** How full the next buffer may be as a spill begins, for no hurry and for the most, and by how much both rise until it ends. */
    private record Pace(double calmFullness, double urgentFullness, double rise) {
        double urgency(double fullness, double done) {
            return WritePacer.urgency(fullness - rise * Math.min(1, done), calmFullness, urgentFullness);
        }
    }

    /** It keeps a spill in step with the seals, at an even rate, and ends it before they have to wait. */
    private static final Pace IN_STEP = new Pace(0.05, 0.2, 0.65);

    /** One stall can fill a fifth of a buffer that is not enlarged. That spill hurries no more than this, or the journal would notice. */
    private static final Pace PATIENT = new Pace(0.25, 0.6, 0.25);

    interface Listener {
        void bufferEmptied();

        void spilled(boolean awaited);

        boolean isCrowded();

        boolean isMakingRoom();
    }

    private final SealedStore store;
    private final Journal journal;
    private final WitnessStore witnesses;
    private final EngineSettings settings;
    private final Workers workers;
    private final Lane lane;
    private final InstantSource clock;
    private final Listener listener;
    private volatile double urgency;

    // Guarded by this, which is never held during I/O.
    private @Nullable Progress flushed;
    private boolean spilling;
    private boolean timerSet;
    private boolean shrinkTimerSet;
    private boolean overdue;
    private int wantingSoon;
    private long spillsBegun;
    private final List<Runnable> awaitingThis = new ArrayList<>();
    private final List<Runnable> awaitingNext = new ArrayList<>();

    Flusher(
            SealedStore store,
            Journal journal,
            WitnessStore witnesses,
            EngineSettings settings,
            Workers workers,
            InstantSource clock,
            Listener listener) {
        this.store = store;
        this.journal = journal;
        this.witnesses = witnesses;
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
            wantingSoon = 0;
            spillsBegun++;
            MemtableFlush spill = store.beginSpill(clock.millis());
            lane.execute(() -> {
                // The spill will let go of the journal, and so of the statements in it.
                witnesses.checkpoint();
                step(spill);
            });
            listener.bufferEmptied();
        } else if (!timerSet && !overdue) {
            timerSet = true;
            workers.scheduler().schedule(settings.flushMillis(), this::timeUp);
        }
    }

    /** Runs the task, which must not block, once every seal applied so far is durable. If {@code soon}, a spill is begun for it. */
    synchronized void afterFlush(boolean soon, Runnable task) {
        if (store.fullness() > 0) {
            awaitingNext.add(task);
            if (soon && wantingSoon++ == 0) {
                gather(1);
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

    /** Callable from any thread. */
    boolean isBehind() {
        return urgency >= WritePacer.BEHIND;
    }

    private boolean hasWork() {
        return store.fullness() > 0 || !store.progress().equals(flushed);
    }

    private boolean isDue(Progress durable) {
        return overdue
                || store.fullness() >= 1
                || store.progress().replayFrom() - durable.replayFrom() >= settings.flushBytes() * store.enlargement();
    }

    private synchronized void timeUp() {
        timerSet = false;
        overdue = store.fullness() > 0 || (!spilling && hasWork());
        consider();
    }

    private void gather(int round) {
        long spillsBefore = spillsBegun;
        int waitersBefore = wantingSoon;
        workers.scheduler().schedule(GATHER_MILLIS, () -> gathered(round, spillsBefore, waitersBefore));
    }

    private synchronized void gathered(int round, long spillsBefore, int waitersBefore) {
        if (spillsBegun != spillsBefore) {
            return;
        }
        if (round < MAX_GATHERINGS
                && wantingSoon > waitersBefore
                && wantingSoon < MANY_WAITERS
                && store.runs(Tree.HISTORY).size() >= MANY_RUNS) {
            gather(round + 1);
        } else {
            overdue = true;
            consider();
        }
    }

    private void step(MemtableFlush spill) {
        if (spill.step(() -> measureUrgency(spill))) {
            urgency = 0;
            journal.release(spill.covers().replayFrom());
            finished(spill.covers());
        } else {
            lane.execute(() -> step(spill));
        }
    }

    private double measureUrgency(MemtableFlush spill) {
        double fullness = store.fullness();
        double most = store.enlargement() > 1 ? 1 : PATIENT.urgency(fullness, spill.done());
        urgency = Math.min(most, IN_STEP.urgency(fullness, spill.done()));
        return urgency;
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
