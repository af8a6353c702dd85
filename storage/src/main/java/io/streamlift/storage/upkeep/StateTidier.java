package io.streamlift.storage.upkeep;

import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.task.Lane;
import java.util.List;

/**
 * Merges all states into one run when sizes alone would not. A small state may replace a large one, which held events;
 * and a settled one leaves the old one flagged, for every listing of the unsettled to stumble over.
 */
final class StateTidier {
    /** It is worth a merge once this share of the oldest run's states may have been replaced. */
    static final int REPLACED_SHARE = 8;

    /** Ordinary traffic replaces states all the time, and most of those are merged away without help. */
    private static final int PATIENCE = 10;

    private final SealedStore store;
    private final Compactor merger;
    private final Lane lane;
    private final long delayMillis;
    private boolean waiting;
    private long wastedLookups;

    StateTidier(SealedStore store, Compactor merger, Lane lane, long reclaimMillis) {
        this.store = store;
        this.merger = merger;
        this.lane = lane;
        delayMillis = PATIENCE * reclaimMillis;
    }

    void consider() {
        if (!waiting && isMuchReplaced()) {
            waiting = true;
            lane.after(delayMillis, () -> {
                waiting = false;
                if (isMuchReplaced()) {
                    merger.mergeAll();
                }
            });
        }
    }

    /** Merges once the lookups have cost about as much as that would. */
    void wasted(long lookups) {
        wastedLookups += lookups;
        if (wastedLookups >= entries(store.runs(Tree.STATES))) {
            wastedLookups = 0;
            merger.mergeAll();
        }
    }

    private boolean isMuchReplaced() {
        return isMuchReplaced(store.runs(Tree.STATES));
    }

    static boolean isMuchReplaced(List<SortedRun> runs) {
        return runs.size() > 1
                && entries(runs.subList(0, runs.size() - 1)) * REPLACED_SHARE
                        >= runs.getLast().entries();
    }

    private static long entries(List<SortedRun> runs) {
        return runs.stream().mapToLong(SortedRun::entries).sum();
    }
}
