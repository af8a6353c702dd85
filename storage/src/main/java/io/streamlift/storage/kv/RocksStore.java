package io.streamlift.storage.kv;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** A {@link KeyValueStore} on RocksDB. Any number of threads may use it at once. */
public final class RocksStore implements KeyValueStore {
    private enum Mode {
        CREATE,
        EXISTING,
        READ_ONLY
    }

    static {
        RocksDB.loadLibrary();
    }

    private final RocksSettings settings;
    private final RocksDB db;
    private final List<ColumnFamilyHandle> allHandles;
    private final Map<Family, ColumnFamilyHandle> handles = new HashMap<>();
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
    private final CompactRangeOptions compaction = new CompactRangeOptions();

    private RocksStore(RocksSettings settings, RocksDB db, List<Family> families, List<ColumnFamilyHandle> allHandles) {
        this.settings = settings;
        this.db = db;
        this.allHandles = allHandles;
        // Setting it allocates the flag, which a running compaction must already be watching.
        compaction.setCanceled(false);
        // Or a file of deletions that was moved to the last level whole would stay there with what it deletes.
        compaction.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
        for (int i = 0; i < families.size(); i++) {
            handles.put(families.get(i), allHandles.get(i));
        }
    }

    /**
     * Opens the store in a directory, creating either if need be.
     *
     * @param memoryBytes roughly what it may take outside the Java heap
     */
    public static RocksStore open(Path directory, List<Family> families, long memoryBytes) {
        try {
            Files.createDirectories(directory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create " + directory + ": " + e, e);
        }
        return open(directory, families, memoryBytes, Mode.CREATE);
    }

    /** Opens a store that must be there. Where {@link #open} would start afresh, this reports damage. */
    public static RocksStore openExisting(Path directory, List<Family> families, long memoryBytes) {
        return open(directory, families, memoryBytes, Mode.EXISTING);
    }

    /** Opens an existing store without changing any of its files. */
    public static RocksStore openReadOnly(Path directory, List<Family> families, long memoryBytes) {
        return open(directory, families, memoryBytes, Mode.READ_ONLY);
    }

    private static RocksStore open(Path directory, List<Family> families, long memoryBytes, Mode mode) {
        RocksSettings settings = new RocksSettings(memoryBytes);
        List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
        for (Family family : families) {
            descriptors.add(new ColumnFamilyDescriptor(
                    family.name().getBytes(StandardCharsets.UTF_8), settings.family(family.tuning())));
        }
        // RocksDB insists on this family. It stays empty.
        descriptors.add(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, settings.family(Family.Tuning.SCANS)));
        DBOptions options = settings.database(mode == Mode.CREATE);
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try {
            RocksDB db = mode == Mode.READ_ONLY
                    ? RocksDB.openReadOnly(options, directory.toString(), descriptors, handles)
                    : RocksDB.open(options, directory.toString(), descriptors, handles);
            return new RocksStore(settings, db, families, handles);
        } catch (RocksDBException e) {
            settings.close();
            throw mode == Mode.CREATE ? RocksErrors.translate("open", e) : RocksErrors.translateReopening(e);
        }
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        try {
            return db.get(handle(family), key);
        } catch (RocksDBException e) {
            throw RocksErrors.translate("read", e);
        }
    }

    /** One read for each key: the binding's own multi-get gives null for a damaged value, as if it were absent. */
    @Override
    public List<byte @Nullable []> multiGet(Family family, List<byte[]> keys) {
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        for (byte[] key : keys) {
            values.add(get(family, key));
        }
        return values;
    }

    @Override
    public Cursor forward(Family family, byte[] from, byte @Nullable [] toExclusive) {
        return new RocksCursor(db, handle(family), from, toExclusive, false);
    }

    @Override
    public Cursor backward(Family family, byte[] from, byte @Nullable [] toExclusive) {
        return new RocksCursor(db, handle(family), from, toExclusive, true);
    }

    @Override
    public void write(Batch batch) {
        try (WriteBatch changes = new WriteBatch()) {
            for (Batch.Change change : batch.changes()) {
                switch (change) {
                    case Batch.Put put -> changes.put(handle(put.family()), put.key(), put.value());
                    case Batch.Delete delete -> changes.delete(handle(delete.family()), delete.key());
                    case Batch.DeleteRange range ->
                        changes.deleteRange(handle(range.family()), range.from(), range.toExclusive());
                }
            }
            db.write(unlogged, changes);
        } catch (RocksDBException e) {
            throw RocksErrors.translate("write", e);
        }
    }

    @Override
    public void flush() {
        try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
            db.flush(options, allHandles);
        } catch (RocksDBException e) {
            throw RocksErrors.translate("flush", e);
        }
    }

    @Override
    public long approximateBytes(Family family) {
        try {
            return db.getLongProperty(handle(family), "rocksdb.live-sst-files-size");
        } catch (RocksDBException e) {
            throw RocksErrors.translate("measure", e);
        }
    }

    @Override
    public long approximateBytes(Family family, byte[] from, byte[] toExclusive) {
        try (Slice start = new Slice(from);
                Slice limit = new Slice(toExclusive)) {
            return db.getApproximateSizes(
                            handle(family),
                            List.of(new Range(start, limit)),
                            SizeApproximationFlag.INCLUDE_FILES,
                            SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
        }
    }

    @Override
    public void compact(Family family) {
        try {
            db.compactRange(handle(family), null, null, compaction);
        } catch (RocksDBException e) {
            if (!compaction.canceled()) {
                throw RocksErrors.translate("compact", e);
            }
        }
    }

    @Override
    public void cancelCompaction() {
        compaction.setCanceled(true);
    }

    /** Flushes, then makes a new directory that opens as a copy of the store. Its large files are hard links. */
    public void checkpoint(Path directory) {
        flush();
        try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(directory.toString());
        } catch (RocksDBException e) {
            throw RocksErrors.translate("checkpoint", e);
        }
    }

    @Override
    public void close() {
        allHandles.forEach(ColumnFamilyHandle::close);
        db.close();
        unlogged.close();
        compaction.close();
        settings.close();
    }

    private ColumnFamilyHandle handle(Family family) {
        return requireNonNull(handles.get(family), "the store was not opened with this family");
    }
}
