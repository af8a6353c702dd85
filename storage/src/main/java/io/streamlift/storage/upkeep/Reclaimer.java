package io.streamlift.storage.upkeep;

import static java.util.Objects.requireNonNull;

import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.task.Lane;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Takes back the space of dropped and truncated history. Deleting writes next to nothing, so merges alone would never get to it on a node
 * that has handed its streams away.
 *
 * <p>Some time after a deletion it looks up what the new cuts have deleted, and adds that to a count for each table. Merges write cuts
 * again, so a count may be too high. Once one is a good share of its table, that table's index is read, and it is rewritten if the share
 * is true. Less than that is left to the next merge or scrub. Nothing is stored: after a restart all the cuts are new.
 */
final class Reclaimer {
    /** This bounds the bytes copied for each byte won. */
    private static final int GARBAGE_SHARE = 4;

    private static final long REST_MILLIS = 8;

    private record Garbage(long bytes, boolean exact) {}

    private final SealedStore store;
    private final Compactor merger;
    private final Lane lane;
    private final long delayMillis;

    /** The tables whose cuts have been counted, each with {@link SealedStore#spillsWithCuts} as of then. */
    private final Map<Table, Long> counted = new HashMap<>();

    private final Map<Table, Garbage> garbage = new LinkedHashMap<>();
    private final Queue<Table> waiting = new ArrayDeque<>();
    private long cutsSeen = -1;
    private boolean due;
    private boolean active;
    private long walkedGarbageBytes;

    Reclaimer(SealedStore store, Compactor merger, Lane lane, long delayMillis) {
        this.store = store;
        this.merger = merger;
        this.lane = lane;
        this.delayMillis = delayMillis;
    }

    /** Plans a survey if anything has been deleted since the last. */
    void consider() {
        long cuts = store.spillsWithCuts();
        due |= cuts != cutsSeen;
        cutsSeen = cuts;
        due &= store.runs(Tree.HISTORY).stream().anyMatch(SortedRun::isAnyFlagged);
        if (due && !active) {
            active = true;
            lane.after(delayMillis, this::beginSurvey);
        }
    }

    /** Plans a survey, since a merge that began after so many spills with cuts may have copied what later ones deleted, or was abandoned. */
    void recountFrom(long spillsWithCuts) {
        counted.values().removeIf(spills -> spills >= spillsWithCuts);
        due = true;
        consider();
    }

    private void beginSurvey() {
        due = false;
        counted.keySet().removeIf(Table::isRetired);
        store.runs(Tree.HISTORY).stream()
                .filter(SortedRun::isAnyFlagged)
                .flatMap(run -> run.tables().stream())
                .filter(table -> table.info().flagged() > 0 && !counted.containsKey(table))
                .forEach(waiting::add);
        countNext();
    }

    private void countNext() {
        Table table = waiting.poll();
        if (table == null) {
            garbage.keySet().removeIf(Table::isRetired);
            garbage.keySet().stream().filter(this::isWorthRewriting).forEach(waiting::add);
            checkNext();
        } else if (table.isRetired()) {
            giveUp();
        } else {
            counted.put(table, store.spillsWithCuts());
            count(table, new CutSurvey(store, store.runOf(Tree.HISTORY, table), table));
        }
    }

    private void count(Table cuts, CutSurvey survey) {
        if (cuts.isRetired()) {
            giveUp();
            return;
        }
        boolean finished = survey.step((table, bytes) -> garbage.merge(
                table, new Garbage(bytes, false), (before, _) -> new Garbage(before.bytes() + bytes, false)));
        lane.after(REST_MILLIS, finished ? this::countNext : () -> count(cuts, survey));
    }

    /** A merge has moved the cuts to another table, which the next survey finds. */
    private void giveUp() {
        due = true;
        lane.execute(this::countNext);
    }

    private void checkNext() {
        for (Table table; (table = waiting.poll()) != null; ) {
            if (table.isRetired()) {
                continue;
            }
            if (!requireNonNull(garbage.get(table)).exact()) {
                walkedGarbageBytes = 0;
                walk(table, new TableWalk(store, Tree.HISTORY, table));
                return;
            }
            merger.rewrite(table);
        }
        active = false;
        consider();
    }

    private void walk(Table table, TableWalk walk) {
        boolean finished = walk.step((entry, needed, _) -> {
            walkedGarbageBytes +=
                    needed ? entry.storedBytesBetween(0, walk.cut().upTo()) : entry.storedBytes();
            return entry.indexBytes() + Compaction.SKIPPED_ENTRY_BYTES;
        });
        if (finished) {
            garbage.put(table, new Garbage(walkedGarbageBytes, true));
            if (isWorthRewriting(table)) {
                merger.rewrite(table);
            }
        }
        lane.after(REST_MILLIS, finished ? this::checkNext : () -> walk(table, walk));
    }

    private boolean isWorthRewriting(Table table) {
        return requireNonNull(garbage.get(table)).bytes() * GARBAGE_SHARE
                >= table.info().storedBytes();
    }
}
