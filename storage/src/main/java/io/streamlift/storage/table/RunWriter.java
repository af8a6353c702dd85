package io.streamlift.storage.table;

import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.CompressedBlock;
import io.streamlift.storage.file.Checksums;
import io.streamlift.storage.task.WritePacer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.function.ToIntFunction;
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
    private final WritePacer pacer;
    private final long tableBytes;
    private final byte[] piece;
    private final BlockBuilder block;
    private final List<Table> finished = new ArrayList<>();
    private final Set<Table> adopted = new HashSet<>();
    private long finishedBytes;
    private int returnedTables;
    private long returnedBytes;
    private long addedBytes;
    private byte[] lastName = {};
    private DoubleSupplier urgency = () -> 0;
    private @Nullable TableWriter table;

    public RunWriter(TableFiles files, StoreSizes sizes, WritePacer pacer, long expectedBytes) {
        this.pacer = pacer;
        this.files = files;
        this.sizes = sizes;
        tableBytes = tableBytes(sizes, expectedBytes);
        piece = new byte[sizes.pieceBytes()];
        block = new BlockBuilder(sizes.blockBytes());
    }

    /** The size at which the tables of such a run end, or at twice that within one stream. */
    public static long tableBytes(StoreSizes sizes, long expectedBytes) {
        return Math.clamp(expectedBytes / TABLES_PER_RUN, sizes.tableBytes(), MAX_ENLARGEMENT * sizes.tableBytes());
    }

    /** Adds an entry whose value is the parts together. */
    public void add(byte[] name, Kind kind, boolean flagged, long end, int count, byte[]... parts) {
        Key key = new Key(name, kind, flagged, end, count);
        int length = 0;
        for (byte[] part : parts) {
            length += part.length;
        }
        TableWriter writer = tableFor(key, length);
        if (block.wants(key, length)) {
            WireWriter values = block.begin(key, length, writer);
            for (byte[] part : parts) {
                values.raw(part, 0, part.length);
            }
            block.end(false, writer);
        } else {
            block.flush(writer);
            writer.add(key, parts);
        }
    }

    /** Adds an entry whose value lies within an array. */
    public void add(byte[] name, Kind kind, boolean flagged, long end, int count, byte[] bytes, int at, int length) {
        Key key = new Key(name, kind, flagged, end, count);
        TableWriter writer = tableFor(key, length);
        if (block.wants(key, length)) {
            block.begin(key, length, writer).raw(bytes, at, length);
            block.end(false, writer);
        } else {
            block.flush(writer);
            writer.add(key, bytes, at, length, Checksums.of(bytes, at, length));
        }
    }

    /** Adds a stream's chunks as the block that holds just them. */
    public void add(byte[] name, CompressedBlock chunks, ToIntFunction<Chunk> valueBytes) {
        List<CompactSectionBuilder.Part> parts = new ArrayList<>();
        int length = 0;
        for (Chunk chunk : chunks.chunks()) {
            Key key = new Key(
                    name, Kind.CHUNK, false, chunk.endPosition(), chunk.events().count());
            parts.add(new CompactSectionBuilder.Part(key, valueBytes.applyAsInt(chunk)));
            length += parts.getLast().length();
        }
        TableWriter writer = tableFor(parts.getFirst().key(), length);
        block.flush(writer);
        byte[] bytes = chunks.bytes();
        writer.addBlock(parts, bytes, 0, bytes.length, Checksums.of(bytes, 0, bytes.length));
    }

    /**
     * Adds an entry whose extent lies at that place. A state keeps its checksum, so a damaged one stays damaged. Any other extent must be intact.
     *
     * @return false if nothing was added, because the extent is a malformed block
     */
    boolean copy(byte[] name, Entry entry, byte[] buffer, int at, BlockCache blocks) {
        Key key = Key.of(name, entry);
        if (entry.isCompressed() && entry.blockBytes == entry.length && entry.length >= sizes.blockBytes()) {
            TableWriter writer = tableFor(key, entry.length);
            block.flush(writer);
            writer.addBlock(
                    List.of(new CompactSectionBuilder.Part(key, entry.length)),
                    buffer,
                    at,
                    entry.extentBytes,
                    entry.crc);
            return true;
        }
        BlockCache.Value value = blocks.valueOf(entry, buffer, at);
        if (value == null) {
            return false;
        }
        TableWriter writer = tableFor(key, entry.length);
        if (entry.isCompressed() || block.wants(key, entry.length)) {
            block.begin(key, entry.length, writer).raw(value.bytes(), value.at(), entry.length);
            block.end(entry.isCompressed(), writer);
        } else {
            block.flush(writer);
            writer.add(key, buffer, at, entry.length, entry.crc);
        }
        return true;
    }

    /** The size of the values so far, before compression, and of their index. */
    public long addedBytes() {
        return addedBytes + (table == null ? 0 : 2L * table.indexBytes());
    }

    /** See {@link WritePacer}. It is asked before each piece, since ending a table writes many in one call. */
    public void setUrgency(DoubleSupplier urgency) {
        this.urgency = urgency;
        if (table != null) {
            table.setUrgency(urgency);
        }
    }

    /** Makes a table of another run, whose keys follow all so far, part of this one. It is not copied, and counts for no bytes here. */
    void adopt(Table other) {
        endTable();
        finished.add(other);
        adopted.add(other);
    }

    public boolean hasAdopted(Table other) {
        return adopted.contains(other);
    }

    /** Whether the next stream will begin a new table, or as much has gone to tables that ended early. */
    public boolean isTableFull() {
        return exceeds(1) || (!adopted.isEmpty() && unfinishedBytes() >= tableBytes);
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

    /** What ending the present table would add to the disk. */
    public long unwrittenBytes() {
        return table == null ? 0 : table.unwrittenBytes();
    }

    /** Gives up all that has been added since the last {@link #finish}. Nothing may be added afterwards. */
    public void abandon() {
        if (table != null) {
            table.discard();
        }
        files.retire(finished.subList(returnedTables, finished.size()).stream()
                .filter(own -> !hasAdopted(own))
                .toList());
    }

    private TableWriter tableFor(Key key, int length) {
        if (exceeds(1) && (!Arrays.equals(key.name(), lastName) || exceeds(2))) {
            endTable();
        }
        if (table == null) {
            table = new TableWriter(files, pacer, sizes.sectionBytes(), piece, key);
            table.setUrgency(urgency);
        }
        lastName = key.name();
        addedBytes += length;
        return table;
    }

    private boolean exceeds(int times) {
        return table != null
                && (table.storedBytes() >= times * tableBytes
                        || table.indexBytes() >= times * (sizes.tableBytes() / INDEX_SHARE));
    }

    /** The next entry will begin a new table. */
    public void endTable() {
        if (table != null) {
            block.flush(table);
            finishedBytes += table.storedBytes();
            addedBytes += 2L * table.indexBytes();
            finished.add(table.finish());
            table = null;
        }
    }
}
