package io.streamlift.storage.upkeep;

import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.table.TableInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** How much of its inputs a {@link Compaction} may have begun to copy, and be unable to free, at any one time. */
final class Overlap {
    private static final Comparator<Change> ORDER = Comparator.comparing(Change::name, Arrays::compareUnsigned)
            .thenComparing(Change::kind)
            .thenComparingLong(Change::end)
            .thenComparingLong(change -> -change.bytes());

    /** At this key the merge begins to copy a table of that size or, if the size is negative, is done with one. */
    private record Change(byte[] name, Kind kind, long end, long bytes) {}

    private Overlap() {}

    static long mostBytes(List<SortedRun> inputs) {
        List<Change> changes = new ArrayList<>();
        inputs.forEach(run -> addChanges(run, changes));
        changes.sort(ORDER);
        long held = 0;
        long most = 0;
        for (Change change : changes) {
            held += change.bytes();
            most = Math.max(most, held);
        }
        return most;
    }

    private static void addChanges(SortedRun run, List<Change> changes) {
        TableInfo previous = null;
        for (Table table : run.tables()) {
            TableInfo info = table.info();
            byte[] name = info.firstName();
            long bytes = info.storedBytes();
            if (info.holdsOneStream() && info.flagged() == 0 && info.lastKind() != Kind.STATE) {
                if (previous != null && Arrays.equals(previous.lastName(), name)) {
                    changes.add(new Change(name, previous.lastKind(), previous.lastEnd(), bytes));
                } else {
                    Entry first = run.find(name, Kind.CHUNK, 0);
                    changes.add(new Change(name, Kind.CHUNK, first == null ? 0 : first.end(), bytes));
                }
                changes.add(new Change(name, info.lastKind(), info.lastEnd(), -bytes));
            } else {
                changes.add(new Change(name, Kind.STATE, 0, bytes));
                changes.add(new Change(info.lastName(), Kind.IDS, Long.MAX_VALUE, -bytes));
            }
            previous = info;
        }
    }
}
