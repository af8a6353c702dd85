package io.streamlift.storage.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A place among a run's entries. It reads only the index. */
public final class RunCursor {
    private final List<Table> tables;
    private final boolean keep;
    private final boolean flaggedOnly;
    private int tableIndex;
    private int sectionIndex;
    private int entryIndex;
    private Table.@Nullable Head head;
    private @Nullable Section section;
    private @Nullable Entry entry;

    private RunCursor(List<Table> tables, boolean keep, boolean flaggedOnly) {
        this.tables = tables;
        this.keep = keep;
        this.flaggedOnly = flaggedOnly;
    }

    /** At the first entry at or after a key, whose name the run must not have given up. What it reads is cached. */
    public static RunCursor lookingUp(SortedRun run, byte[] name, Kind kind, long end) {
        RunCursor cursor = new RunCursor(run.tables(), true, false);
        cursor.seek(run, name, kind, end);
        return cursor;
    }

    /** At the first entry of a name or after it, for a long walk that leaves the cache alone. */
    public static RunCursor scanning(SortedRun run, byte[] name, boolean flaggedOnly) {
        RunCursor cursor = new RunCursor(run.tables(), false, flaggedOnly);
        cursor.seek(run, run.clamp(name), Kind.STATE, 0);
        return cursor;
    }

    /** Another cursor at the same place. */
    public RunCursor copy() {
        RunCursor copy = new RunCursor(tables, keep, flaggedOnly);
        copy.tableIndex = tableIndex;
        copy.sectionIndex = sectionIndex;
        copy.entryIndex = entryIndex;
        copy.head = head;
        copy.section = section;
        copy.entry = entry;
        return copy;
    }

    /** Null beyond the last. */
    public @Nullable Entry entry() {
        return entry;
    }

    public @Nullable Entry next() {
        entryIndex++;
        if (!flaggedOnly && entry != null && entryIndex < section().count()) {
            entry = section().after(entry, entryIndex);
            return entry;
        }
        return settle();
    }

    boolean isAtStartOfTable() {
        return sectionIndex == 0 && entryIndex == 0;
    }

    /** Goes on to the first entry of the next table. */
    @Nullable
    Entry nextTable() {
        tableIndex++;
        sectionIndex = 0;
        entryIndex = 0;
        head = null;
        section = null;
        return settle();
    }

    /** Steps back, also from beyond the last. Gives null before the first, after which the cursor is of no more use. */
    public @Nullable Entry previous() {
        if (--entryIndex < 0) {
            if (--sectionIndex < 0) {
                if (--tableIndex < 0) {
                    return null;
                }
                head = null;
                sectionIndex = head().top.count() - 1;
            }
            section = null;
            entryIndex = section().count() - 1;
        }
        entry = section().entry(entryIndex);
        return entry;
    }

    private void seek(SortedRun run, byte[] name, Kind kind, long end) {
        tableIndex = run.tableFor(name, kind, end);
        if (tableIndex < tables.size() && !skipsTable()) {
            sectionIndex = head().top.search(name, kind, end);
            if (sectionIndex < head().top.count()
                    && (!flaggedOnly || head().top.entry(sectionIndex).isFlagged())) {
                entryIndex = section().search(name, kind, end);
            }
        }
        settle();
    }

    /** Moves on, if need be, to a place that has a wanted entry. */
    private @Nullable Entry settle() {
        for (; tableIndex < tables.size(); tableIndex++, sectionIndex = 0, head = null) {
            for (; !skipsTable() && sectionIndex < head().top.count(); sectionIndex++, entryIndex = 0, section = null) {
                if (flaggedOnly) {
                    if (!head().top.entry(sectionIndex).isFlagged()) {
                        continue;
                    }
                    entryIndex = section().nextFlagged(entryIndex);
                }
                if (entryIndex < section().count()) {
                    entry = section().entry(entryIndex);
                    return entry;
                }
            }
        }
        entry = null;
        return null;
    }

    private boolean skipsTable() {
        return flaggedOnly && tables.get(tableIndex).info().flagged() == 0;
    }

    private Table.Head head() {
        if (head == null) {
            head = tables.get(tableIndex).head();
        }
        return head;
    }

    private Section section() {
        if (section == null) {
            section = tables.get(tableIndex).section(head(), sectionIndex, keep);
        }
        return section;
    }
}
