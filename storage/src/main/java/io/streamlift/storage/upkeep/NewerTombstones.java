package io.streamlift.storage.upkeep;

import io.streamlift.storage.table.NameFilter;
import io.streamlift.storage.table.RangeTombstone;
import io.streamlift.storage.table.SortedRun;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** What the runs that are newer than a given one have deleted from it. Good for one step. */
final class NewerTombstones {
    private final List<SortedRun> cutting = new ArrayList<>();

    NewerTombstones(List<SortedRun> runs, Predicate<SortedRun> given) {
        for (SortedRun newer : runs) {
            if (given.test(newer)) {
                break;
            }
            if (newer.isAnyFlagged()) {
                cutting.add(newer);
            }
        }
    }

    RangeTombstone of(byte[] name) {
        RangeTombstone cut = RangeTombstone.NONE;
        long hash = cutting.isEmpty() ? 0 : NameFilter.hash(name);
        for (SortedRun run : cutting) {
            cut = run.mayHold(name, hash) ? cut.and(run.cutOf(name)) : cut;
        }
        return cut;
    }
}
