package io.streamlift.storage.upkeep;

import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.NameFilter;
import io.streamlift.storage.table.RangeTombstone;
import io.streamlift.storage.table.RunCursor;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.Table;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Finds what one table's cuts have deleted from older runs, a stretch at a time. It looks up only the names that are cut. */
final class CutSurvey {
    /** What looking a name up in a run counts for, in bytes. */
    private static final int LOOKUP_BYTES = 128;

    private final SealedStore store;
    private final Table table;
    private final RunCursor cuts;

    /** The table must be in that run. */
    CutSurvey(SealedStore store, SortedRun run, Table table) {
        this.store = store;
        this.table = table;
        cuts = RunCursor.scanning(run.with(List.of(table)), new byte[0], true);
    }

    /** Tells of the garbage of some more names, and returns true if there are no more. The table must not have been retired. */
    boolean step(ObjLongConsumer<Table> garbageBytes) {
        List<SortedRun> older = store.runs(Tree.HISTORY).stream()
                .dropWhile(run -> !run.tables().contains(table))
                .skip(1)
                .toList();
        long work = 0;
        for (Entry entry = cuts.entry(); entry != null && work < store.sizes().pieceBytes(); ) {
            byte[] name = entry.name();
            RangeTombstone cut = RangeTombstone.NONE;
            for (; entry != null && entry.isCutOf(name); entry = cuts.next()) {
                cut = cut.and(entry);
            }
            work += LOOKUP_BYTES * (1L + measure(name, cut, older, garbageBytes));
        }
        return cuts.entry() == null;
    }

    /** Leaves out what earlier cuts had deleted already, and returns how many runs it had to look into. */
    private static int measure(
            byte[] name, RangeTombstone cut, List<SortedRun> older, ObjLongConsumer<Table> garbageBytes) {
        long hash = NameFilter.hash(name);
        RangeTombstone earlier = RangeTombstone.NONE;
        int lookups = 0;
        for (SortedRun run : older) {
            if (!earlier.deletesAll() && run.mayHold(name, hash)) {
                run.measure(name, earlier.upTo(), Math.min(cut.upTo(), earlier.above()), garbageBytes);
                run.measure(
                        name,
                        Math.max(cut.above(), Math.max(cut.upTo(), earlier.upTo())),
                        earlier.above(),
                        garbageBytes);
                earlier = earlier.and(run.cutOf(name));
                lookups++;
            }
        }
        return lookups;
    }
}
