package io.streamlift.storage.memory;

import static io.streamlift.protocol.Invariants.check;
import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.engine.EngineSettings;
import io.streamlift.storage.engine.StorageEngine;
import io.streamlift.storage.engine.Volume;
import io.streamlift.storage.engine.Workers;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.MergedCursor;
import io.streamlift.storage.table.StoreSizes;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A simulated node's disk. It outlives the processes that {@link #open} it; {@link #kill} and {@link #crash} end the
 * current one, after which its queued storage tasks do nothing.
 */
public final class MemoryDisk implements Volume {
    public static final long AMPLE_BYTES = 1L << 40;

    private long capacityBytes = AMPLE_BYTES;
    private long otherBytes;
    private MemoryFolder folder = new MemoryFolder();
    private MemoryFolder outerFolder = new MemoryFolder();
    private @Nullable StorageEngine engine;
    private final List<MemoryDisk> setAside = new ArrayList<>();

    /** Starts a process's storage, with {@link EngineSettings#TINY}. See {@link StorageEngine} for the arguments. */
    public NodeStorage open(Workers workers, InstantSource clock, RandomGenerator random, Consumer<Throwable> fatal) {
        return open(EngineSettings.TINY, workers, clock, random, fatal);
    }

    public NodeStorage open(
            EngineSettings settings,
            Workers workers,
            InstantSource clock,
            RandomGenerator random,
            Consumer<Throwable> fatal) {
        check(engine == null, "the last process is killed or crashed before the next opens the disk");
        engine = new StorageEngine(this, settings, workers, clock, random, fatal);
        return engine;
    }

    /** Ends the process. Files keep their unflushed writes, still unflushed. */
    public void kill() {
        if (engine != null) {
            engine.close();
            engine = null;
        }
    }

    /** Ends the process by cutting the power. */
    public void crash(RandomGenerator random) {
        kill();
        folder.crash(random);
        outerFolder.crash(random);
    }

    /** A snapshot that no process has open. Crash it before use, to get what a backup would have caught. */
    public MemoryDisk copy() {
        MemoryDisk copy = new MemoryDisk();
        copy.folder = folder.copy();
        copy.outerFolder = outerFolder.copy();
        copy.setAside.addAll(setAside);
        return copy;
    }

    /** Flips a bit in a chunk or its ids, which a node must survive. Returns false if none has reached the disk. */
    public boolean damageHistory(RandomGenerator random) {
        return damageValue(Tree.HISTORY, random);
    }

    /** Damages a sealed state, which stops the node when it is read. Returns false if none has reached the disk. */
    public boolean damageState(RandomGenerator random) {
        return damageValue(Tree.STATES, random);
    }

    /** Flips a bit in any file, perhaps one that nothing needs. Returns false on a blank disk. */
    public boolean damageFile(RandomGenerator random) {
        List<String> names = folder.list().stream()
                .filter(name -> folder.open(name).size() > 0)
                .toList();
        if (names.isEmpty()) {
            return false;
        }
        String name = names.get(random.nextInt(names.size()));
        folder.flipBit(name, random.nextLong(Byte.SIZE * folder.open(name).size()));
        return true;
    }

    /** The chunk that holds a position, as the process that has the disk open would read it; none if it is damaged. */
    public List<Chunk> readHistory(StreamName stream, long from, long toExclusive) {
        return requireNonNull(engine).history().read(stream, from, toExclusive, false, 1);
    }

    /** What {@link #setAside} has moved out of the way, oldest first. */
    public List<MemoryDisk> setAsideDisks() {
        return List.copyOf(setAside);
    }

    /** The files. {@link MemoryFolder#failAfter} fills the disk. */
    @Override
    public MemoryFolder folder() {
        return folder;
    }

    @Override
    public MemoryFolder outerFolder() {
        return outerFolder;
    }

    @Override
    public void setAside() {
        folder.change();
        MemoryDisk old = new MemoryDisk();
        old.folder = folder;
        setAside.add(old);
        folder = new MemoryFolder();
    }

    @Override
    public int countSetAside() {
        return setAside.size();
    }

    @Override
    public long usedBytes() {
        return folder.sizeBytes();
    }

    /** How much the disk holds beside the node's files and the room for them. */
    public void setOtherBytes(long bytes) {
        otherBytes = bytes;
    }

    @Override
    public long sizeBytes() {
        return otherBytes + capacityBytes;
    }

    @Override
    public long freeBytes() {
        return Math.max(0, capacityBytes - usedBytes());
    }

    /** Changes what it reports as free. Writes beyond that still succeed. */
    public void setCapacity(long bytes) {
        capacityBytes = bytes;
    }

    /** Aims at what is in use: of a stream's states, only at the newest. */
    private boolean damageValue(Tree tree, RandomGenerator random) {
        List<Entry> entries = new ArrayList<>();
        try (SealedStore store = new SealedStore(folder, StoreSizes.TINY)) {
            MergedCursor cursor = new MergedCursor(store.runs(tree), new byte[0], false, 0);
            for (Entry entry = cursor.entry(); entry != null; entry = cursor.next()) {
                if (entry.length() > 0
                        && (entries.isEmpty() || entries.getLast().compareKeys(entry) != 0)) {
                    entries.add(entry);
                }
            }
        } catch (DamagedException noStore) {
            return false;
        }
        if (!entries.isEmpty()) {
            Entry hit = entries.get(random.nextInt(entries.size()));
            folder.flipBit(
                    hit.table().toString(),
                    (long) Byte.SIZE * hit.offset() + random.nextInt(Byte.SIZE * hit.extentBytes()));
        }
        return !entries.isEmpty();
    }
}
