package io.streamlift.storage.upkeep;

import static java.util.Objects.requireNonNull;

import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.task.Lane;
import io.streamlift.storage.task.WritePacer;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one tree's merges, and deletes the files that they replace.
 *
 * <p>A merge goes a little faster than data arrives, so it ends before the next of its size is due, and the disk sees a
 * steady trickle instead of bursts. With no arrivals it rests after every piece. Several run at once, so that a long
 * one does not let small runs pile up.
 *
 * <p>Merges can be {@link #holdBack held back}, until there are so many runs that reads would suffer.
 *
 * <p>During a {@link #setPeak peak} runs are left to gather too. Then one wide merge at a time keeps their number level, and merges from
 * before go on only as if nothing were arriving. Rewrites, and all that a wipe waits for, keep their pace.
 *
 * <p>The merges under way may need at most half of the spare room. If that runs out all the same, they are abandoned.
 * So is one that meets a chunk which it cannot read: see {@link Obstacles}.
 *
 * <p>A spill may wait for a merge, but never for room to merge, since it may hold the deletions that would make the room.
 */
final class Compactor {
    /** How long a crowded tree waits before it looks for room again. */
    private static final long PAUSE_MILLIS = 1_000;

    private static final long REST_MILLIS = 8;

    /** A merge that lags behind its pace by this many buffers goes flat out. */
    private static final int URGENT_LAG_BUFFERS = 8;

    private static final double LEAD = 1.25;
    private static final int MAX_MERGES = 4;
    private static final int CLOSE_GROWTH = 3;

    /** How many pieces are freed for each that is written. */
    private static final int DELETED_PIECES = 16;

    // Multiples of growth. At that many runs: those behind an obstacle are merged; merges are no longer held back, and
    // grow
    // urgent; they go flat out; no more are let in.
    private static final int BEHIND = 4;
    private static final int OVERDUE = 8;
    private static final int HURRY = 12;
    private static final int CROWDED = 16;

    // The same, for a peak: states are merged, since every load asks each of their runs; so is history; it counts no
    // longer.
    private static final int PEAK_STATES = 3;
    private static final int PEAK_HISTORY = 10;
    private static final int PEAK_OVERRUN = 14;

    private final class Job {
        final Compaction merge;
        final long roomBytes;
        final LeftOut leftOut;
        final long cutsAtStart = store.spillsWithCuts();
        final long number = ++jobsBegun;
        final boolean begunAtPeak = isAtPeak();
        boolean takesAllRuns;
        private double sealedAtStart = store.bytesSealed(tree);

        Job(Compaction merge, long roomBytes, LeftOut leftOut) {
            this.leftOut = leftOut;
            this.merge = merge;
            this.roomBytes = roomBytes;
        }

        boolean mayStep() {
            return merge.isRewrite() || !isHeldBack();
        }

        boolean yieldsToPeak() {
            return isAtPeak() && !begunAtPeak && tree == Tree.HISTORY && !merge.isRewrite() && remnants == null;
        }

        boolean isBehind() {
            return lagBytes() > 0 || urgency() >= 1;
        }

        double urgency() {
            double byLag = WritePacer.urgency(
                    lagBytes(), 0, URGENT_LAG_BUFFERS * (double) store.sizes().bufferBytes());
            double byRuns = isAtPeak() ? 0 : WritePacer.urgency(runsPerGrowth(), OVERDUE, HURRY);
            return isUrgent() ? 1 : Math.max(byLag, byRuns);
        }

        private double lagBytes() {
            return yieldsToPeak() ? 0 : LEAD * (store.bytesSealed(tree) - sealedAtStart) - merge.passedBytes();
        }

        /** So that it does not make up in one burst for the time that it was held back. */
        void forgiveDelay() {
            sealedAtStart = store.bytesSealed(tree) - merge.passedBytes() / LEAD;
        }
    }

    private static final class Urgent {
        final BooleanSupplier isDue;
        final LongSupplier roomBytes;
        boolean tried;

        Urgent(BooleanSupplier isDue, LongSupplier roomBytes) {
            this.isDue = isDue;
            this.roomBytes = roomBytes;
        }
    }

    /** Is told, on the lane, whenever a merge ends, and whenever spills need wait no longer. */
    interface Listener {
        long NONE = -1;

        /**
         * A merge has ended, or spills may go on.
         *
         * @param missedFrom {@link #NONE}, or the {@link SealedStore#spillsWithCuts} at the start of a merge that may have left deleted history
         *     behind: that was deleted while it ran, or it was abandoned
         */
        void merged(long missedFrom);
    }

    private final SealedStore store;
    private final Tree tree;
    private final Lane lane;
    private final InstantSource clock;
    private final Findings findings;
    private final LongSupplier spareBytes;
    private final LongSupplier keptBytes;
    private final Listener listener;
    private final Obstacles obstacles;
    private final List<Job> jobs = new ArrayList<>();
    private final Set<Table> toRewrite = new LinkedHashSet<>();
    private long jobsBegun;

    /** The number of the last job that has merged all the runs there were. */
    private long lastOfAllRuns;

    /** Null unless the tree is being wiped. */
    private @Nullable Supplier<Remnants> remnants;

    private boolean wantsOneRun;
    private boolean wantsFewRuns;
    private boolean running;
    private boolean awaitingRoom;
    private int holds;
    private boolean peak;
    private volatile boolean behind;
    private volatile long backlogBytes;
    private final AtomicLong writtenBytes = new AtomicLong();

    /** The size of the next merge, if that is due and could not be started. */
    private long waitingBytes;

    /** Set once a crowded tree has had no room for any merge, and until it is no longer crowded. */
    private volatile boolean starved;

    /** Set while spills wait for {@link #mergeAllBeforeSpilling}. */
    private volatile @Nullable Urgent urgent;

    /** {@code keptBytes} is the part of {@code spareBytes} that no merge may count on, though a rewrite may use it. */
    Compactor(
            SealedStore store,
            Tree tree,
            Lane lane,
            InstantSource clock,
            Findings findings,
            LongSupplier spareBytes,
            LongSupplier keptBytes,
            Listener listener) {
        this.store = store;
        this.tree = tree;
        this.lane = lane;
        this.clock = clock;
        this.findings = findings;
        this.spareBytes = spareBytes;
        this.keptBytes = keptBytes;
        this.listener = listener;
        obstacles = new Obstacles(store, lane, findings, this::rewrite);
    }

    /** Callable from any thread. A crowded tree always has a merge running, or about to, unless it is starved. */
    boolean isCrowded() {
        return hasRuns(CROWDED);
    }

    /** Callable from any thread. */
    boolean isBehind() {
        return behind;
    }

    /** What the merges that are under way or due have yet to read. Callable from any thread. */
    long backlogBytes() {
        return backlogBytes;
    }

    /** Callable from any thread. */
    long writtenBytes() {
        return writtenBytes.get();
    }

    /** Callable from any thread. */
    boolean isStarved() {
        return starved;
    }

    /** Callable from any thread. */
    boolean isUrgent() {
        return urgent != null;
    }

    /**
     * Merges all the runs at full speed, if that is still due when the merges under way have ended. It is tried once,
     * whatever room it may need, and abandoned if {@code roomBytes} runs out. Callable from any thread, between spills.
     */
    void mergeAllBeforeSpilling(BooleanSupplier isDue, LongSupplier roomBytes) {
        urgent = new Urgent(isDue, roomBytes);
        lane.execute(this::consider);
    }

    /** Starts whatever is due. */
    void consider() {
        obstacles.lookSoon();
        jobs.stream().filter(job -> isHeldBack() || job.yieldsToPeak()).forEach(Job::forgiveDelay);
        plan();
        if (!running) {
            running = true;
            lane.execute(this::step);
        }
    }

    /** Leaves the disk to others for a while. Rewriting goes on, since that is what gives space back. */
    void holdBack(long millis) {
        holds++;
        lane.after(millis, () -> {
            if (--holds == 0) {
                jobs.forEach(Job::forgiveDelay);
                consider();
            }
        });
    }

    void setPeak(boolean peak) {
        jobs.stream().filter(Job::yieldsToPeak).forEach(Job::forgiveDelay);
        this.peak = peak;
        consider();
    }

    /** Merges all the runs, as soon as none is in use. */
    void mergeAll() {
        wantsOneRun = true;
        consider();
    }

    /** Stands for this moment, in {@link #mergeAllUnlessDoneSince}. */
    long mark() {
        return jobsBegun;
    }

    /** Says whether nothing that had been replaced at the mark is left in the runs. If something may be, it sees to a merge of them all. */
    boolean mergeAllUnlessDoneSince(long mark) {
        boolean done = lastOfAllRuns > mark || store.runs(tree).size() <= 1;
        if (!done && jobs.stream().noneMatch(job -> job.takesAllRuns && job.number > mark)) {
            mergeAll();
        }
        return done;
    }

    /** From now on, all that is written is without its remnants. The merges under way have copied some, so they begin again. */
    void beginWiping(Supplier<Remnants> finder) {
        remnants = finder;
        List<Job> abandoned = List.copyOf(jobs);
        jobs.clear();
        abandoned.forEach(job -> job.merge.abandon());
        consider();
        abandoned.forEach(job -> listener.merged(job.cutsAtStart));
    }

    void endWiping() {
        remnants = null;
    }

    /** Whether the table has a chunk that cannot be read, and so cannot be rewritten. */
    boolean isObstacle(Table table) {
        return obstacles.includes(table);
    }

    /** Merges, this once, runs whose result is only three times the largest. A cold page costs a read for each run that has part of it. */
    void mergeClosely() {
        wantsFewRuns = true;
        consider();
    }

    /** Rewrites the table without what is no longer needed, unless a merge gets to it first. */
    void rewrite(Table table) {
        toRewrite.add(table);
        consider();
    }

    private void step() {
        boolean deleted = store.files(tree)
                .deleteSome((long) DELETED_PIECES * store.sizes().pieceBytes());
        backlogBytes = waitingBytes
                + jobs.stream().mapToLong(job -> job.merge.remainingBytes()).sum();
        List<Job> ready = jobs.stream().filter(Job::mayStep).toList();
        behind = ready.stream().anyMatch(job -> job.urgency() >= WritePacer.BEHIND);
        Urgent awaited = urgent;
        if (ready.isEmpty() && !deleted) {
            running = false;
            if (awaited == null) {
                awaitRoomIfCrowded();
            } else {
                beginOrEnd(awaited);
            }
            return;
        }
        LongSupplier roomBytes = awaited == null ? spareBytes : awaited.roomBytes;
        // An urgent merge has no room to write while the files that it has replaced are still there.
        if (!ready.isEmpty() && !(deleted && awaited != null)) {
            Job job = ready.stream().filter(Job::isBehind).findFirst().orElse(ready.getFirst());
            jobs.remove(job);
            long before = job.merge.writtenBytes();
            boolean finished = job.merge.step(job.urgency());
            writtenBytes.addAndGet(job.merge.writtenBytes() - before);
            if (finished) {
                lastOfAllRuns = job.takesAllRuns ? job.number : lastOfAllRuns;
                plan();
                listener.merged(store.spillsWithCuts() == job.cutsAtStart ? Listener.NONE : job.cutsAtStart);
            } else if (job.merge.obstacle() != null) {
                goRound(job.merge, requireNonNull(job.merge.obstacle()));
            } else if (job.merge.uncommittedBytes() > store.sizes().pieceBytes()
                    && roomBytes.getAsLong() - job.merge.unwrittenBytes()
                            < (job.merge.isRewrite() ? 0 : keptBytes.getAsLong())) {
                job.merge.abandon();
                plan();
                listener.merged(job.cutsAtStart);
            } else {
                jobs.add(job);
            }
        }
        lane.after(jobs.stream().anyMatch(job -> job.mayStep() && job.isBehind()) ? 0 : REST_MILLIS, this::step);
    }

    private void beginOrEnd(Urgent awaited) {
        if (!awaited.tried && awaited.isDue.getAsBoolean() && awaited.roomBytes.getAsLong() > 0) {
            awaited.tried = true;
            start(store.runs(tree), null);
        } else {
            urgent = null;
            listener.merged(Listener.NONE);
        }
        consider();
    }

    private void goRound(Compaction stopped, Entry unreadable) {
        stopped.abandon();
        obstacles.add(unreadable);
        plan();
        listener.merged(Listener.NONE);
    }

    /** There may be no more spills, and then nothing else would have it planned again. */
    private void awaitRoomIfCrowded() {
        if (isCrowded() && jobs.isEmpty() && !awaitingRoom) {
            awaitingRoom = true;
            starved = true;
            listener.merged(Listener.NONE);
            lane.after(PAUSE_MILLIS, () -> {
                awaitingRoom = false;
                consider();
            });
        }
    }

    private boolean hasRoomFor(List<SortedRun> inputs) {
        long promised = jobs.stream().mapToLong(job -> job.roomBytes).sum();
        return promised + Compaction.roomFor(inputs, store.sizes())
                <= (spareBytes.getAsLong() - keptBytes.getAsLong()) / 2;
    }

    private boolean isAtPeak() {
        return peak && !hasRuns(PEAK_OVERRUN);
    }

    private boolean isHeldBack() {
        return holds > 0 && !hasRuns(OVERDUE);
    }

    /** An obstacle's run, and one beside it, cannot be merged away. They do not count, or damage would stop the spills. */
    private double runsPerGrowth() {
        return (store.runs(tree).size() - 2.0 * obstacles.count())
                / store.sizes().growth();
    }

    private boolean hasRuns(int timesGrowth) {
        return runsPerGrowth() >= timesGrowth;
    }

    private void plan() {
        starved = starved && isCrowded();
        if (isUrgent()) {
            return;
        }
        if (wantsOneRun && jobs.isEmpty()) {
            wantsOneRun = false;
            if (store.runs(tree).size() > 1 && hasRoomFor(store.runs(tree))) {
                start(store.runs(tree), null);
            }
        }
        List<SortedRun> chosen = choose();
        for (; !isHeldBack() && jobs.size() < MAX_MERGES && !chosen.isEmpty(); chosen = choose()) {
            start(chosen, null);
        }
        waitingBytes = CompactionPolicy.bytesOf(chosen);
        wantsFewRuns &= !chosen.isEmpty();
        toRewrite.removeIf(Table::isRetired);
        if (!toRewrite.isEmpty() && jobs.stream().noneMatch(job -> job.merge.isRewrite())) {
            planRewrite();
        }
    }

    private List<SortedRun> choose() {
        List<SortedRun> runs = store.runs(tree);
        for (int start = 0, end = 0; end <= runs.size(); end++) {
            if (end == runs.size() || isInUse(runs.get(end)) || obstacles.isAnyIn(runs.get(end))) {
                boolean replacesOldest = tree == Tree.STATES && end == runs.size();
                List<SortedRun> chosen = chooseWithinRoom(runs.subList(start, end), replacesOldest);
                if (chosen.isEmpty() && start > 0 && obstacles.isAnyIn(runs.get(start - 1))) {
                    chosen = chooseBehindObstacle(runs.subList(start, end));
                }
                if (!chosen.isEmpty()) {
                    return chosen;
                }
                start = end + 1;
            }
        }
        return List.of();
    }

    /** No new run will ever join these, so the policy would leave them as they are. */
    private List<SortedRun> chooseBehindObstacle(List<SortedRun> runs) {
        int end = hasRuns(BEHIND) ? runs.size() : 0;
        while (end > 1 && !hasRoomFor(runs.subList(0, end))) {
            end--;
        }
        return end > 1 ? runs.subList(0, end) : List.of();
    }

    /** Leaves out the oldest runs, which are the largest, until there is room. */
    private List<SortedRun> chooseWithinRoom(List<SortedRun> runs, boolean replacesOldest) {
        if (isAtPeak()) {
            boolean tooMany = hasRuns(tree == Tree.STATES ? PEAK_STATES : PEAK_HISTORY)
                    && jobs.stream().noneMatch(job -> job.begunAtPeak && !job.merge.isRewrite());
            List<SortedRun> chosen = CompactionPolicy.chooseAtPeak(runs, replacesOldest, tooMany, store.sizes());
            return !chosen.isEmpty() && hasRoomFor(chosen) ? chosen : List.of();
        }
        StoreSizes sizes = wantsFewRuns ? store.sizes().withGrowthAtMost(CLOSE_GROWTH) : store.sizes();
        List<SortedRun> chosen = CompactionPolicy.choose(runs, replacesOldest, sizes);
        while (!chosen.isEmpty() && !hasRoomFor(chosen)) {
            chosen = CompactionPolicy.choose(runs.subList(0, runs.indexOf(chosen.getLast())), false, sizes);
        }
        return chosen;
    }

    private void planRewrite() {
        for (SortedRun run : store.runs(tree)) {
            for (Table table : isInUse(run) ? List.<Table>of() : run.tables()) {
                if (!obstacles.includes(table) && toRewrite.remove(table)) {
                    start(List.of(run), table);
                    return;
                }
            }
        }
    }

    private boolean isInUse(SortedRun run) {
        return jobs.stream().anyMatch(job -> job.merge.uses(run));
    }

    private void start(List<SortedRun> inputs, @Nullable Table onlyTable) {
        // A rewrite is always tried: it gives room back, and needs none if all of its table is deleted.
        long roomBytes = onlyTable == null ? Compaction.roomFor(inputs, store.sizes()) : 0;
        var leftOut = new LeftOut(() -> jobs.stream().map(job -> job.leftOut));
        jobs.add(new Job(
                new Compaction(
                        store,
                        tree,
                        inputs,
                        onlyTable,
                        clock.millis(),
                        findings,
                        leftOut,
                        remnants == null ? null : remnants.get()),
                roomBytes,
                leftOut));
        jobs.getLast().takesAllRuns =
                onlyTable == null && inputs.size() == store.runs(tree).size();
    }
}
