package io.streamlift.storage.table;

import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes entries, in order, to as many tables as they need. A table ends between two streams unless one is very long. */
public final class RunWriter {
    /** A long run gets larger tables, so that a full disk has thousands of files and not millions. */
    private static final int TABLES_PER_RUN = 32;

    private static final int MAX_ENLARGEMENT = 8;

    /** An index is held in memory until its table ends, and may be this share of the usual size of a table. */
    private static final int INDEX_SHARE = 8;

    private final TableFiles files;
    private final StoreSizes sizes;
    private final long tableBytes;
    private final byte[] piece;
    private final CRC32C crc = new CRC32C();
    private final List<Table> finished = new ArrayList<>();
    private long finishedBytes;
    private int returnedTables;
    private long returnedBytes;
    private boolean hurried;
    private @Nullable TableWriter table;

    public RunWriter(TableFiles files, StoreSizes sizes, long expectedBytes) {
        this.files = files;
        this.sizes = sizes;
        tableBytes = tableBytes(sizes, expectedBytes);
        piece = new byte[sizes.pieceBytes()];
    }

    /** The size at which the tables of such a run end, or at twice that within one stream. */
    public static long tableBytes(StoreSizes sizes, long expectedBytes) {
        return Math.clamp(expectedBytes / TABLES_PER_RUN, sizes.tableBytes(), MAX_ENLARGEMENT * sizes.tableBytes());
    }

    /** Adds an entry whose value is the parts together. */
    public void add(byte[] name, Kind kind, boolean flagged, long end, int count, byte[]... parts) {
        TableWriter writer = tableFor(name);
        crc.reset();
        for (byte[] part : parts) {
            crc.update(part, 0, part.length);
            writer.append(part, 0, part.length);
        }
        writer.add(name, kind, flagged, end, count, (int) crc.getValue());
    }

    /** Adds an entry as it is, with its old checksum: a damaged value stays damaged, and says what is missing. */
    public void copy(byte[] name, Entry entry, byte[] buffer, int valueAt) {
        TableWriter writer = tableFor(name);
        writer.append(buffer, valueAt, entry.length());
        writer.add(name, entry.kind(), entry.isFlagged(), entry.end(), entry.count(), entry.crc());
    }

    /** A writer that has fallen behind flushes less often, at some cost to the journal's latency. */
    public void setHurried(boolean hurried) {
        this.hurried = hurried;
    }

    /** Whether the next stream will begin a new table. */
    public boolean isTableFull() {
        return exceeds(1);
    }

    public long storedBytes() {
        return finishedBytes + (table == null ? 0 : table.storedBytes());
    }

    /** Ends the present table, and returns all so far, which are durable. More may be added afterwards. */
    public List<Table> finish() {
        endTable();
        returnedTables = finished.size();
        returnedBytes = finishedBytes;
        return List.copyOf(finished);
    }

    /** What has been added since the last {@link #finish}. */
    public long unfinishedBytes() {
        return storedBytes() - returnedBytes;
    }

    /** Gives up all that has been added since the last {@link #finish}. Nothing may be added afterwards. */
    public void abandon() {
        if (table != null) {
            table.discard();
        }
        files.retire(finished.subList(returnedTables, finished.size()));
    }

    private TableWriter tableFor(byte[] name) {
        if (table != null && exceeds(1) && (!table.endsWith(name) || exceeds(2))) {
            endTable();
        }
        if (table == null) {
            table = new TableWriter(files, sizes.sectionBytes(), piece, name);
        }
        table.setHurried(hurried);
        return table;
    }

    private boolean exceeds(int times) {
        return table != null
                && (table.storedBytes() >= times * tableBytes
                        || table.indexBytes() >= times * (sizes.tableBytes() / INDEX_SHARE));
    }

    private void endTable() {
        if (table != null) {
            finishedBytes += table.storedBytes();
            finished.add(table.finish());
            table = null;
        }
    }
}
