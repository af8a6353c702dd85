package io.streamlift.registry.kv;

import static io.streamlift.protocol.Invariants.check;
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
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** A {@link KeyValueStore} on RocksDB. Any number of threads may use it at once. */
public final class RocksStore implements KeyValueStore {
    static {
        RocksDB.loadLibrary();
    }

    private final RocksSettings settings;
    private final RocksDB db;
    private final List<ColumnFamilyHandle> allHandles;
    private final Map<Family, ColumnFamilyHandle> handles = new HashMap<>();
    private final List<Family> families;
    private final int[] familyIds;
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

    private RocksStore(RocksSettings settings, RocksDB db, List<Family> families, List<ColumnFamilyHandle> allHandles) {
        this.settings = settings;
        this.db = db;
        this.allHandles = allHandles;
        this.families = List.copyOf(families);
        familyIds = allHandles.stream().mapToInt(ColumnFamilyHandle::getID).toArray();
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
        return open(directory, families, memoryBytes, false);
    }

    /** Opens a checkpoint, and changes nothing in it. */
    public static RocksStore openReadOnly(Path directory, List<Family> families, long memoryBytes) {
        return open(directory, families, memoryBytes, true);
    }

    private static RocksStore open(Path directory, List<Family> families, long memoryBytes, boolean readOnly) {
        RocksSettings settings = new RocksSettings(memoryBytes);
        List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
        for (Family family : families) {
            descriptors.add(new ColumnFamilyDescriptor(
                    family.name().getBytes(StandardCharsets.UTF_8), settings.family(family.tuning())));
        }
        // RocksDB insists on this family. It stays empty.
        descriptors.add(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, settings.family(Family.Tuning.SCANS)));
        DBOptions options = settings.database();
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try {
            RocksDB db = readOnly
                    ? RocksDB.openReadOnly(options, directory.toString(), descriptors, handles)
                    : RocksDB.open(options, directory.toString(), descriptors, handles);
            return new RocksStore(settings, db, families, handles);
        } catch (RocksDBException e) {
            settings.close();
            throw RocksErrors.translate("open", e);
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

    @Override
    public Cursor forward(Family family, byte[] from, byte @Nullable [] toExclusive) {
        return new RocksCursor(db, handle(family), from, toExclusive);
    }

    @Override
    public void write(Batch batch) {
        try (WriteBatch changes = new WriteBatch(RocksBatches.encode(batch, this::idOf))) {
            db.write(unlogged, changes);
        } catch (RocksDBException e) {
            throw RocksErrors.translate("write", e);
        }
    }

    /** Reads every block of every file, and checks it against its checksum. */
    public void verify() {
        try {
            db.verifyChecksum();
        } catch (RocksDBException e) {
            throw RocksErrors.translate("verify", e);
        }
    }

    /** Makes everything written so far durable. */
    void flush() {
        try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
            db.flush(options, allHandles);
        } catch (RocksDBException e) {
            throw RocksErrors.translate("flush", e);
        }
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
        settings.close();
    }

    private int idOf(Family family) {
        int index = families.indexOf(family);
        check(index >= 0, "the store was opened with this family");
        return familyIds[index];
    }

    private ColumnFamilyHandle handle(Family family) {
        return requireNonNull(handles.get(family), "the store was not opened with this family");
    }
}
