package io.streamlift.storage.upkeep;

import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.MergedCursor;
import io.streamlift.storage.table.RangeTombstone;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.Table;
import java.util.List;

/** Goes through one table a stretch at a time, while merges go on around it. */
final class TableWalk {
    interface Visitor {
        /** Returns the bytes that looking at the entry cost. It is not needed if a newer run has cut it off. */
        int visit(Entry entry, boolean needed, MergedCursor cursor);
    }

    private final SealedStore store;
    private final Tree tree;
    private final Table table;
    private final MergedCursor cursor;
    private byte[] name = {};
    private RangeTombstone cut = RangeTombstone.NONE;

    /** The table must not be retired. */
    TableWalk(SealedStore store, Tree tree, Table table) {
        this.store = store;
        this.tree = tree;
        this.table = table;
        SortedRun run = store.runOf(tree, table);
        cursor = new MergedCursor(
                List.of(run.with(List.of(table))), name, false, store.sizes().pieceBytes());
    }

    /** Visits a piece's worth. Returns true at the end, or if a merge has replaced the table. */
    boolean step(Visitor visitor) {
        if (table.isRetired()) {
            return true;
        }
        NewerTombstones cuts =
                new NewerTombstones(tree == Tree.HISTORY ? store.runs(tree) : List.of(), this::holdsTable);
        long work = 0;
        for (Entry entry = cursor.entry(); entry != null; entry = cursor.next()) {
            if (work >= store.sizes().pieceBytes()) {
                return false;
            }
            if (entry.compareName(name) != 0) {
                name = entry.name();
                cut = cuts.of(name);
            }
            work += visitor.visit(
                    entry, entry.kind() == Kind.STATE || entry.isCutOf(name) || !cut.deletes(entry.end()), cursor);
        }
        return true;
    }

    /** What newer runs have deleted of the stream that is being visited. */
    RangeTombstone cut() {
        return cut;
    }

    private boolean holdsTable(SortedRun run) {
        return run.tables().contains(table);
    }
}
