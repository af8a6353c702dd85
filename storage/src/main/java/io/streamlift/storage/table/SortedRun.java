package io.streamlift.storage.table;

import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Tables in key order that do not overlap. Immutable: a change gives a new run, which {@link #isVersionOf} the old. */
public final class SortedRun {
    private static final byte[] START = {};

    private final Object lineage;
    private final List<Table> tables;
    /** Names before this have been merged into another run, and do not count here. */
    private final byte[] from;

    private final long storedBytes;
    private final long largestTableBytes;
    private final long entries;
    private final boolean anyFlagged;

    public SortedRun(List<Table> tables) {
        this(new Object(), tables, START);
    }

    private SortedRun(Object lineage, List<Table> tables, byte[] from) {
        this.lineage = lineage;
        this.tables = List.copyOf(tables);
        this.from = from;
        storedBytes =
                tables.stream().mapToLong(table -> table.info().storedBytes()).sum();
        largestTableBytes = tables.stream()
                .mapToLong(table -> table.info().storedBytes())
                .max()
                .orElse(0);
        entries = tables.stream().mapToLong(table -> table.info().entries()).sum();
        anyFlagged = tables.stream().anyMatch(table -> table.info().flagged() > 0);
    }

    byte[] from() {
        return from;
    }

    /** Whether the table's file also holds streams that have been merged into another run. */
    public boolean hasGivenUpPartOf(Table table) {
        return Arrays.compareUnsigned(table.info().firstName(), from) < 0;
    }

    SortedRun withFrom(byte[] name) {
        return new SortedRun(lineage, tables, name);
    }

    public List<Table> tables() {
        return tables;
    }

    public long storedBytes() {
        return storedBytes;
    }

    public long largestTableBytes() {
        return largestTableBytes;
    }

    public long entries() {
        return entries;
    }

    public boolean isAnyFlagged() {
        return anyFlagged;
    }

    public boolean isVersionOf(SortedRun other) {
        return lineage.equals(other.lineage);
    }

    public SortedRun with(List<Table> others) {
        return new SortedRun(lineage, others, from);
    }

    /** The part from a name on. */
    public SortedRun startingAt(byte[] name) {
        byte[] start = clamp(name);
        return new SortedRun(lineage, tables.subList(tableFor(start, Kind.STATE, 0), tables.size()), start);
    }

    /** Without the tables that end before an entry's key, but for those with cuts, which older runs may still need. */
    public SortedRun withoutChunksBefore(Entry entry) {
        byte[] name = entry.name();
        return with(tables.stream()
                .filter(table ->
                        table.info().flagged() > 0 || !table.info().endsBefore(name, entry.kind(), entry.end()))
                .toList());
    }

    /** False if the run has nothing of the stream; seldom true if so. The hash is {@link NameFilter#hash}. */
    public boolean mayHold(byte[] name, long hash) {
        Table table = tableAround(name);
        return table != null && table.admits(hash);
    }

    /** The entry of a stream's state, or null if the run has none. Throws {@link NotCachedException} instead of reading. */
    public @Nullable Entry cachedState(byte[] name, long hash) {
        Table table = tableAround(name);
        return table == null ? null : table.cachedState(name, hash);
    }

    private @Nullable Table tableAround(byte[] name) {
        int index = tableFor(name, Kind.STATE, 0);
        if (index == tables.size() || Arrays.compareUnsigned(name, from) < 0) {
            return null;
        }
        Table table = tables.get(index);
        return Arrays.compareUnsigned(name, table.info().firstName()) >= 0 ? table : null;
    }

    /** The stream's first entry of a kind that ends at or after a position, if it has one. */
    public @Nullable Entry find(byte[] name, Kind kind, long end) {
        Entry entry = RunCursor.lookingUp(this, name, kind, end).entry();
        return entry != null && entry.is(name, kind) ? entry : null;
    }

    /** What this run deletes of the stream's older history. */
    public RangeTombstone cutOf(byte[] name) {
        RangeTombstone cut = RangeTombstone.NONE;
        if (anyFlagged) {
            RunCursor cursor = RunCursor.lookingUp(this, name, Kind.CUT_UP_TO, 0);
            for (Entry entry = cursor.entry(); entry != null && entry.isCutOf(name); entry = cursor.next()) {
                cut = cut.and(entry);
            }
        }
        return cut;
    }

    /**
     * Tells, table by table, what the stream's chunks and ids take that end after one position and up to another, with the start of the chunk that straddles the second. It reads only the part
     * of the index that lists them, and none of a table that holds nothing else.
     */
    public void measure(byte[] name, long after, long upTo, ObjLongConsumer<Table> storedBytes) {
        for (Kind kind : after < upTo ? List.of(Kind.CHUNK, Kind.IDS) : List.<Kind>of()) {
            RunCursor cursor = RunCursor.lookingUp(this, name, kind, after + 1);
            Entry entry = cursor.entry();
            while (entry != null && entry.is(name, kind) && entry.end <= upTo) {
                TableInfo table = entry.table.info();
                boolean whole = cursor.isAtStartOfTable()
                        && table.holdsOneStream()
                        && table.lastKind() == kind
                        && table.lastEnd() <= upTo;
                storedBytes.accept(entry.table, whole ? table.storedBytes() : entry.storedBytes());
                entry = whole ? cursor.nextTable() : cursor.next();
            }
            if (entry != null && entry.is(name, kind) && entry.first() < upTo) {
                storedBytes.accept(entry.table, entry.storedBytesBetween(after, upTo));
            }
        }
    }

    byte[] clamp(byte[] name) {
        return Arrays.compareUnsigned(name, from) < 0 ? from : name;
    }

    /** The index of the first table that does not end before the key. */
    int tableFor(byte[] name, Kind kind, long end) {
        int low = 0;
        for (int high = tables.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (tables.get(middle).info().endsBefore(name, kind, end)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
