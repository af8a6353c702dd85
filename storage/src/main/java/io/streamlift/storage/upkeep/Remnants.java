package io.streamlift.storage.upkeep;

import io.streamlift.storage.SealedState;
import io.streamlift.storage.sealed.Erasures;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.States;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.RangeTombstone;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Finds what a wipe must take out of the chunks that stay: erased events, and those that a truncation has left at the start of a chunk. It
 * belongs to the lane of the history, and is quickest if it is shown the chunks in the order of a run.
 */
final class Remnants {
    private final SealedStore store;
    private final ToLongFunction<SealedState> floorOf;

    /** All that is known below was read with these runs in the store. A later cut may have taken tombstones, so it is then read again. */
    private List<SortedRun> runs = List.of();

    private final Map<Table, NewerTombstones> newerCuts = new HashMap<>();
    private byte[] name = {};
    private List<SortedRun> erasing = List.of();
    private long floor;
    private final Map<Table, RangeTombstone> cuts = new HashMap<>();

    Remnants(SealedStore store, ToLongFunction<SealedState> floorOf) {
        this.store = store;
        this.floorOf = floorOf;
    }

    /** The first position of the entry's stream that its table may keep. It reads no chunk. */
    long floorAt(Entry entry) {
        if (entry.length() == 0) {
            return 0;
        }
        turnTo(entry);
        RangeTombstone cut = cuts.computeIfAbsent(entry.table(), this::cutOver);
        return cut.deletes(entry.end()) ? entry.end() : Math.max(floor, cut.upTo());
    }

    /** The positions of the entry that tombstones name. It reads no chunk. */
    Set<Long> erasedIn(Entry entry) {
        if (entry.kind() != Kind.CHUNK || entry.length() == 0) {
            return Set.of();
        }
        turnTo(entry);
        Set<Long> erased = new HashSet<>();
        Erasures.collect(erasing, name, RangeTombstone.NONE, entry.first(), entry.end(), erased);
        return erased;
    }

    private void turnTo(Entry entry) {
        List<SortedRun> present = store.runs(Tree.HISTORY);
        boolean changed = !present.equals(runs);
        if (changed) {
            runs = present;
            newerCuts.clear();
        }
        if (changed || entry.compareName(name) != 0) {
            name = entry.name();
            erasing = Erasures.runsOf(runs, name);
            // A crash would take a later floor back, and could not take back what was cut off below it.
            byte[] state = new States(store).loadDurable(entry.stream());
            floor = state == null ? 0 : floorOf.applyAsLong(new SealedState(entry.stream(), state));
            cuts.clear();
        }
    }

    private RangeTombstone cutOver(Table table) {
        return newerCuts
                .computeIfAbsent(table, _ -> new NewerTombstones(runs, holderOf(table)::equals))
                .of(name);
    }

    private SortedRun holderOf(Table table) {
        return runs.stream()
                .filter(run -> run.tables().contains(table))
                .findFirst()
                .orElseThrow();
    }
}
