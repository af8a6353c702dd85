package io.streamlift.storage.upkeep;

import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.ScrubProgress;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.States;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.MergedCursor;
import io.streamlift.storage.table.RangeTombstone;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.task.Lane;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one tree's tables slowly, over and over, so that damage is found while other copies are still good. It also has
 * a table rewritten if it holds anything that should not stay for good: a bad copy of its index, a damaged chunk that
 * has been mended, or any deleted history at all.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    /** A store that is small enough is read this slowly: 4 MiB a second, with pieces of 128 KiB. */
    private static final long LONGEST_REST_MILLIS = 32;

    /** The rests take at most this share of the longest pass. The remainder is for reading, and for waiting behind other work. */
    private static final double RESTING_SHARE = 0.5;

    private final SealedStore store;
    private final Tree tree;
    private final Compactor merger;
    private final Findings findings;
    private final Lane lane;
    private final UpkeepTimes times;
    private final InstantSource clock;
    /** Tables written since a pass began wait for the next, or it might never end. */
    private long passEnd;

    private boolean needsRewrite;

    /** The part of a millisecond that the last rests fell short by. */
    private double owedMillis;

    Scrubber(
            SealedStore store,
            Tree tree,
            Compactor merger,
            Findings findings,
            Lane lane,
            UpkeepTimes times,
            InstantSource clock) {
        this.clock = clock;
        this.store = store;
        this.tree = tree;
        this.merger = merger;
        this.findings = findings;
        this.lane = lane;
        this.times = times;
    }

    void start() {
        lane.after(times.firstScrubMillis(), this::beginPass);
    }

    /** The time since the last pass ended, or else since the first began. Callable from any thread. */
    long ageMillis() {
        long endedAtMillis = store.scrub(tree).endedAtMillis();
        return endedAtMillis == 0 || store.runs(tree).isEmpty() ? 0 : Math.max(0, clock.millis() - endedAtMillis);
    }

    private void beginPass() {
        passEnd = tables().mapToLong(table -> table.info().number() + 1).max().orElse(0);
        nextTable();
    }

    private void nextTable() {
        long from = store.scrub(tree).checkedBelow();
        Table next = tables().filter(
                        table -> table.info().number() >= from && table.info().number() < passEnd)
                .min(Comparator.comparingLong(table -> table.info().number()))
                .orElse(null);
        if (next == null) {
            endPass();
            return;
        }
        needsRewrite = !next.copiesAgree();
        if (needsRewrite) {
            LOG.warn("One copy of the index of {} is damaged, so the table will be rewritten", next);
        }
        scrub(next, new TableWalk(store, tree, next));
    }

    private void scrub(Table table, TableWalk walk) {
        if (tree == Tree.HISTORY && findings.isFull()) {
            lane.after(LONGEST_REST_MILLIS, () -> scrub(table, walk));
            return;
        }
        // Reads use the disk too.
        store.pacer().awaitTurn(store.sizes().pieceBytes(), 0);
        if (!walk.step((entry, needed, cursor) -> check(entry, needed, walk.cut(), cursor))) {
            lane.after(restMillis(), () -> scrub(table, walk));
            return;
        }
        if (needsRewrite) {
            merger.rewrite(table);
        }
        long endedAtMillis = store.scrub(tree).endedAtMillis();
        store.setScrub(
                tree,
                new ScrubProgress(table.info().number() + 1, endedAtMillis == 0 ? clock.millis() : endedAtMillis));
        lane.after(restMillis(), this::nextTable);
    }

    /** The larger the tree, the shorter the rest after each piece. */
    private long restMillis() {
        List<SortedRun> runs = store.runs(tree);
        long pieces = 1
                + CompactionPolicy.bytesOf(runs) / store.sizes().pieceBytes()
                + runs.stream().mapToLong(run -> run.tables().size()).sum();
        owedMillis += Math.min(LONGEST_REST_MILLIS, RESTING_SHARE * times.longestScrubMillis() / pieces);
        long rest = (long) owedMillis;
        owedMillis -= rest;
        return rest;
    }

    private int check(Entry entry, boolean needed, RangeTombstone cut, MergedCursor cursor) {
        var _ = cursor.fetch();
        needsRewrite |= entry.length() > 0 && cut.straddledBy(entry);
        if (!needed) {
            needsRewrite = true;
        } else if (!cursor.isIntact()) {
            if (tree == Tree.STATES) {
                // This throws unless a newer state has replaced it.
                var _ = new States(store).load(entry.stream());
            } else if (entry.kind() == Kind.CHUNK && !new History(store).isDurablyMended(entry, List.of())) {
                findings.add(entry);
            } else {
                needsRewrite = true;
            }
        }
        return entry.storedBytes();
    }

    private void endPass() {
        if (store.scrub(tree).checkedBelow() > 0) {
            store.setScrub(tree, new ScrubProgress(0, clock.millis()));
        }
        if (tree == Tree.STATES) {
            // States hold events too, so a replaced one must not stay for good either.
            merger.mergeAll();
        } else if (store.runs(tree).size() > store.sizes().growth()) {
            merger.mergeClosely();
        }
        lane.after(times.nextScrubMillis(), this::beginPass);
    }

    private Stream<Table> tables() {
        return store.runs(tree).stream().flatMap(run -> run.tables().stream());
    }
}
