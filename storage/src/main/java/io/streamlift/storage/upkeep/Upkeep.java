package io.streamlift.storage.upkeep;

import io.streamlift.storage.DamagedRange;
import io.streamlift.storage.SealedState;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.task.Lane;
import io.streamlift.storage.task.Scheduler;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** The way in. Any thread may call it, and nothing blocks. */
public final class Upkeep {
    private final SealedStore store;
    private final long reclaimMillis;
    private final Lane stateLane;
    private final Lane historyLane;
    private final Findings findings;
    private final Compactor stateMerger;
    private final Compactor historyMerger;
    private final StateRoom stateRoom;
    private final StateTidier tidier;
    private final StateWarmer warmer;
    private final Reclaimer reclaimer;
    private final Scrubber stateScrubber;
    private final Scrubber historyScrubber;
    private final Runnable afterMerge;
    private final long afterImportMillis;

    /** For a disk that cannot fill. */
    Upkeep(
            SealedStore store,
            UpkeepTimes times,
            Executor executor,
            Scheduler scheduler,
            InstantSource clock,
            Runnable afterMerge) {
        this(store, times, executor, scheduler, clock, () -> Long.MAX_VALUE, afterMerge);
    }

    /**
     * Does nothing until it is told of a spill.
     *
     * @param executor may run two tasks at once, one for each tree
     * @param spareBytes how much more of the disk merges may use
     * @param afterMerge told whenever the store may have ceased to be {@link #isCrowded crowded}, or {@link #isMakingRoom making room}
     */
    public Upkeep(
            SealedStore store,
            UpkeepTimes times,
            Executor executor,
            Scheduler scheduler,
            InstantSource clock,
            LongSupplier spareBytes,
            Runnable afterMerge) {
        this.store = store;
        reclaimMillis = times.reclaimMillis();
        this.afterMerge = afterMerge;
        afterImportMillis = times.reclaimMillis() / 3;
        stateLane = new Lane(executor, scheduler);
        historyLane = new Lane(executor, scheduler);
        findings = new Findings(store, historyLane, times.firstScrubMillis());
        stateRoom = new StateRoom(store);
        stateMerger = new Compactor(
                store, Tree.STATES, stateLane, clock, findings, spareBytes, () -> 0, _ -> afterMerge.run());
        historyMerger = new Compactor(
                store, Tree.HISTORY, historyLane, clock, findings, spareBytes, stateRoom::bytes, this::historyMerged);
        tidier = new StateTidier(store, stateMerger, stateLane, times.reclaimMillis());
        warmer = new StateWarmer(store, stateLane, clock);
        reclaimer = new Reclaimer(store, historyMerger, historyLane, times.reclaimMillis());
        stateScrubber = new Scrubber(store, Tree.STATES, stateMerger, findings, stateLane, times, clock);
        historyScrubber = new Scrubber(store, Tree.HISTORY, historyMerger, findings, historyLane, times, clock);
    }

    /**
     * Says that there are new runs.
     *
     * @param imported whether they hold history that is being copied in. That comes in bursts, during which the disk is
     *     scarce, and in long stretches of one stream, which reads gain little from merging
     */
    public void spilled(boolean imported) {
        stateLane.execute(() -> {
            stateMerger.consider();
            tidier.consider();
        });
        historyLane.execute(() -> {
            if (imported) {
                historyMerger.holdBack(afterImportMillis);
            }
            historyMerger.consider();
            reclaimer.consider();
        });
    }

    /** During a peak of writes, merges are put off. */
    public void setPeak(boolean peak) {
        stateLane.execute(() -> stateMerger.setPeak(peak));
        historyLane.execute(() -> historyMerger.setPeak(peak));
    }

    /** Says how many replicas a listing of the unsettled looked up in vain. */
    public void listedInVain(long lookups) {
        if (lookups > 0) {
            stateLane.execute(() -> tidier.wasted(lookups));
        }
    }

    /** Says that a state in that table was not in memory when it was wanted. */
    public void loadWaitedFor(Table table) {
        warmer.missed(table);
    }

    /** Starts scrubbing, for good. The listener runs on a worker. */
    public void scrub(Consumer<DamagedRange> listener) {
        historyLane.execute(() -> findings.reportTo(listener));
        stateScrubber.start();
        historyScrubber.start();
    }

    /**
     * Takes all that the runs have replaced, deleted or erased so far out of their files, and deletes the old files. One wipe runs at a time.
     *
     * @param done told on a worker whether it has succeeded. It has not if damage keeps a table from being rewritten
     */
    public void wipe(ToLongFunction<SealedState> floorOf, Consumer<Boolean> done) {
        var history = new HistoryWipe(
                store, historyMerger, historyLane, reclaimMillis, () -> new Remnants(store, floorOf), done);
        stateLane.execute(() -> {
            long mark = stateMerger.mark();
            stateLane.until(() -> stateMerger.mergeAllUnlessDoneSince(mark), () -> {
                stateMerger.consider();
                stateLane.until(store.files(Tree.STATES).watchDeletions(), () -> historyLane.execute(history::start));
            });
        });
    }

    /** What the merges that are under way or due have yet to read. */
    public long backlogBytes() {
        return stateMerger.backlogBytes() + historyMerger.backlogBytes();
    }

    /** What merges and rewrites have written since the start. */
    public long writtenBytes() {
        return stateMerger.writtenBytes() + historyMerger.writtenBytes();
    }

    /** The time since a pass of the scrub last ended, in the tree where that is longer. */
    public long scrubAgeMillis() {
        return Math.max(stateScrubber.ageMillis(), historyScrubber.ageMillis());
    }

    /** Whether merges have had to speed up to twice their calm rate, or more. */
    public boolean isBehind() {
        return stateMerger.isBehind() || historyMerger.isBehind();
    }

    /** Whether merging has fallen so far behind that no more runs should be added. */
    public boolean isCrowded() {
        return (stateMerger.isCrowded() && !stateMerger.isStarved())
                || (historyMerger.isCrowded() && !historyMerger.isStarved());
    }

    /** Whether there are too many runs and too little room to merge them. Then no events should be taken, but spills go on. */
    public boolean isStarved() {
        return stateMerger.isStarved() || historyMerger.isStarved();
    }

    /**
     * Says, between two spills, that the disk is almost full. If many states may have been replaced they are merged now.
     *
     * @param roomBytes how much more of the disk that merge may use, given that spills wait for it
     * @param rewriteBytes how much of that deletions need, which a merge that may not fit must leave
     */
    public void makeRoom(LongSupplier roomBytes, long rewriteBytes) {
        if (stateRoom.isMergeDue()) {
            // What an abandoned merge has written stays, beside the tables that it has not passed.
            long keptBytes = stateRoom.isMergeSureToFit(roomBytes.getAsLong()) ? 0 : rewriteBytes;
            stateMerger.mergeAllBeforeSpilling(stateRoom::isMergeDue, () -> roomBytes.getAsLong() - keptBytes);
        }
    }

    /** Whether no spill may begin, since it would take the room of the merge that {@link #makeRoom} has asked for. */
    public boolean isMakingRoom() {
        return stateMerger.isUrgent();
    }

    private void historyMerged(long missedFrom) {
        if (missedFrom == Compactor.Listener.NONE) {
            reclaimer.consider();
        } else {
            reclaimer.recountFrom(missedFrom);
        }
        afterMerge.run();
    }
}
