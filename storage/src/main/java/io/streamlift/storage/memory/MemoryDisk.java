package io.streamlift.storage.memory;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.storage.DamagedException;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.engine.EngineSettings;
import io.streamlift.storage.engine.StorageEngine;
import io.streamlift.storage.engine.Volume;
import io.streamlift.storage.engine.Workers;
import io.streamlift.storage.kv.KeyValueStore;
import io.streamlift.storage.sealed.Families;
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
    private static final long CAPACITY_BYTES = 1L << 40;

    private MemoryFolder folder = new MemoryFolder();
    private @Nullable MemoryStore store;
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

    /** Ends the process. The store loses unflushed writes, as it has no log; files keep theirs, still unflushed. */
    public void kill(RandomGenerator random) {
        if (engine != null) {
            engine.close();
            engine = null;
        }
        if (store != null) {
            store.crash(random);
        }
    }

    /** Ends the process by cutting the power. */
    public void crash(RandomGenerator random) {
        kill(random);
        folder.crash(random);
    }

    /** A snapshot that no process has open. Crash it before use, to get what a backup would have caught. */
    public MemoryDisk copy() {
        MemoryDisk copy = new MemoryDisk();
        copy.folder = folder.copy();
        copy.store = store == null ? null : store.copy();
        copy.setAside.addAll(setAside);
        return copy;
    }

    /** Flips a bit in a sealed chunk or its ids, which a node must survive. Returns false if there are none. */
    public boolean damageHistory(RandomGenerator random) {
        return store != null
                && ((random.nextInt(4) == 0 && store.damage(Families.IDS, random))
                        || store.damage(Families.CHUNKS, random));
    }

    /** Damages a sealed state, which stops the node when it is read. Returns false if there are none. */
    public boolean damageState(RandomGenerator random) {
        return store != null && store.damage(Families.STATES, random);
    }

    /** Flips a bit in the identity or the journal, perhaps one that nothing needs. Returns false on a blank disk. */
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

    /** Deletes the store and leaves the files. */
    public void loseStore() {
        store = null;
    }

    /** What {@link #setAside} has moved out of the way, oldest first. */
    public List<MemoryDisk> setAsideDisks() {
        return List.copyOf(setAside);
    }

    /** The files. {@link MemoryFolder#failAfter} fills the disk, for the store's flushes too. */
    @Override
    public MemoryFolder folder() {
        return folder;
    }

    @Override
    public KeyValueStore createStore() {
        folder.change();
        if (store == null) {
            store = new MemoryStore();
        }
        return openStore();
    }

    @Override
    public KeyValueStore openStore() {
        if (store == null) {
            throw new DamagedException("the key-value store is missing");
        }
        store.beforeFlush(folder::change);
        return store;
    }

    @Override
    public void setAside() {
        folder.change();
        MemoryDisk old = new MemoryDisk();
        old.folder = folder;
        old.store = store;
        setAside.add(old);
        folder = new MemoryFolder();
        store = null;
    }

    @Override
    public long usedBytes() {
        return folder.sizeBytes() + (store == null ? 0 : store.sizeBytes());
    }

    @Override
    public long freeBytes() {
        return folder.isFailing() ? 0 : CAPACITY_BYTES - usedBytes();
    }
}
