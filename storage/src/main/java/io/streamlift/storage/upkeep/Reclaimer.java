package io.streamlift.storage.upkeep;

import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.task.Lane;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Takes back the space of dropped and truncated history. Deleting writes next to nothing, so merges alone would never
 * get to it on a node that has handed its streams away.
 *
 * <p>Some time after a deletion it surveys the indexes of the tables that may be concerned, and has those rewritten of
 * which a good share is deleted. Less than that is left to the next merge or scrub.
 */
final class Reclaimer {
    /** This bounds the bytes copied for each byte won. */
    private static final int GARBAGE_SHARE = 4;

    private static final long REST_MILLIS = 16;

    private final SealedStore store;
    private final Compactor merger;
    private final Lane lane;
    private final long delayMillis;
    private final Queue<Table> unsurveyed = new ArrayDeque<>();
    private long cutsSeen = -1;
    private boolean due;
    private boolean active;
    private long garbageBytes;

    Reclaimer(SealedStore store, Compactor merger, Lane lane, long delayMillis) {
        this.store = store;
        this.merger = merger;
        this.lane = lane;
        this.delayMillis = delayMillis;
    }

    /** Plans a survey if anything has been deleted since the last, or {@code anyway}. */
    void consider(boolean anyway) {
        long cuts = store.spillsWithCuts();
        due |= (anyway || cuts != cutsSeen) && store.runs(Tree.HISTORY).stream().anyMatch(SortedRun::isAnyFlagged);
        cutsSeen = cuts;
        if (due && !active) {
            active = true;
            lane.after(delayMillis, this::beginSurvey);
        }
    }

    private void beginSurvey() {
        due = false;
        List<SortedRun> runs = store.runs(Tree.HISTORY);
        for (SortedRun run : runs) {
            NewerTombstones cuts = new NewerTombstones(runs, run::isVersionOf);
            run.tables().stream().filter(cuts::mayConcern).forEach(unsurveyed::add);
        }
        nextTable();
    }

    private void nextTable() {
        unsurveyed.removeIf(Table::isRetired);
        Table table = unsurveyed.poll();
        if (table == null) {
            active = false;
            consider(false);
        } else {
            garbageBytes = 0;
            survey(table, new TableWalk(store, Tree.HISTORY, table));
        }
    }

    private void survey(Table table, TableWalk walk) {
        boolean finished = walk.step((entry, needed, _) -> {
            garbageBytes += needed ? 0 : entry.storedBytes();
            return entry.indexBytes() + Compaction.SKIPPED_ENTRY_BYTES;
        });
        if (finished && garbageBytes * GARBAGE_SHARE >= table.info().storedBytes()) {
            merger.rewrite(table);
        }
        lane.after(REST_MILLIS, finished ? this::nextTable : () -> survey(table, walk));
    }
}
