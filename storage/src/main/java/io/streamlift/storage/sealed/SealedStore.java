package io.streamlift.storage.sealed;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.storage.Chunk;
import io.streamlift.storage.Seal;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.table.IndexCache;
import io.streamlift.storage.table.RetiredException;
import io.streamlift.storage.table.RunWriter;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.table.TableFiles;
import io.streamlift.storage.task.WritePacer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Holds the layers, and is the only one to change them. A change of runs is durable before anyone sees it, and each
 * spill covers whole calls of {@link #apply}, so after a crash the store is a prefix of its seals.
 */
public final class SealedStore implements AutoCloseable {
    private final StoreSizes sizes;
    private final WritePacer pacer;
    private final IndexCache cache;
    private final TableFiles stateFiles;
    private final TableFiles historyFiles;
    private final AtomicLong stateBytesSealed = new AtomicLong();
    private final AtomicLong historyBytesSealed = new AtomicLong();
    private final AtomicLong spillsWithCuts = new AtomicLong();
    private final AtomicLong spilledBytes = new AtomicLong();

    /** Also the lock that is held while the manifest changes, and is written. */
    private final ManifestFiles manifestFiles;

    private volatile Manifest manifest;
    private volatile long largestTableBytes;

    // Changed under this, which is never held during I/O.
    private volatile Layers layers;
    private volatile Progress progress;
    private volatile long capacityBytes;
    private boolean peak;
    private @Nullable MemtableFlush spill;

    /** For a store that is only read, or whose writes disturb nobody. */
    public SealedStore(Folder folder, StoreSizes sizes) {
        this(folder, sizes, WritePacer.NONE);
    }

    /** Opens a store and changes no file. Throws {@link DamagedException} if there is none. */
    public SealedStore(Folder folder, StoreSizes sizes, WritePacer pacer) {
        this.pacer = pacer;
        this.sizes = sizes;
        capacityBytes = sizes.bufferBytes();
        cache = new IndexCache(sizes.cacheBytes());
        stateFiles = new TableFiles(folder, Tree.STATES.family(), cache);
        historyFiles = new TableFiles(folder, Tree.HISTORY.family(), cache);
        manifestFiles = new ManifestFiles(folder, pacer);
        manifest = Manifest.decode(manifestFiles.load(), stateFiles, historyFiles);
        progress = manifest.progress();
        largestTableBytes = manifest.history().largestTableBytes();
        layers = new Layers(List.of(new Memtable(0)), manifest);
    }

    /** Lays out an empty store. */
    public static void format(Folder folder, long salt) {
        new ManifestFiles(folder)
                .save(new Manifest(0, new Progress(salt, 0, 0), Manifest.Runs.NONE, Manifest.Runs.NONE).encode());
    }

    public static boolean isIn(Folder folder) {
        return folder.list().stream().anyMatch(ManifestFiles.NAMES::contains);
    }

    public void requireNoFileMissing() {
        stateFiles.requireNoneMissing();
        historyFiles.requireNoneMissing();
    }

    /** Makes sure that the manifest with which the store was opened is on the disk, and not only in the page cache. */
    public void makeDurable() {
        synchronized (manifestFiles) {
            if (!manifestFiles.isKnownDurable()) {
                manifestFiles.save(manifest.encode());
            }
        }
    }

    /** Deletes the tables that the last process left unfinished. Only before any is written. */
    public void deleteDrafts() {
        stateFiles.deleteUnclaimed(true);
        historyFiles.deleteUnclaimed(true);
    }

    /** Deletes all the tables that the manifest does not list. Only after {@link #makeDurable}. */
    public void deleteUnlisted() {
        stateFiles.deleteUnclaimed(false);
        historyFiles.deleteUnclaimed(false);
    }

    /** Makes seals visible, and notes how much of the journal they cover. See {@link Progress}. */
    public synchronized void apply(List<Seal> seals, long replayFrom, long journalEnd) {
        layers.buffers().getFirst().add(seals);
        progress = new Progress(progress.salt(), Math.max(progress.replayFrom(), replayFrom), journalEnd);
        long stateBytes = 0;
        long historyBytes = 0;
        for (Seal seal : seals) {
            stateBytes += seal.state().length;
            for (Chunk chunk : seal.chunks()) {
                historyBytes += chunk.events().sizeBytes();
            }
        }
        stateBytesSealed.addAndGet(stateBytes);
        historyBytesSealed.addAndGet(historyBytes);
    }

    /** That of the last seals, which the next spill makes durable. */
    public Progress progress() {
        return progress;
    }

    public Progress durableProgress() {
        return manifest.progress();
    }

    /** The size of the seals that are not on disk yet. */
    public long bufferedBytes() {
        long bytes = 0;
        for (Memtable buffer : layers.buffers()) {
            bytes += buffer.sizeBytes();
        }
        return bytes;
    }

    /** Of the tables of history. */
    public long largestTableBytes() {
        return largestTableBytes;
    }

    /** How full the buffer that takes seals is: 0 if it holds nothing, and 1 or more if it should take no more. */
    public double fullness() {
        return (double) layers.buffers().getFirst().sizeBytes() / capacityBytes;
    }

    /** How many times its usual size that buffer may have. */
    public double enlargement() {
        return (double) capacityBytes / sizes.bufferBytes();
    }

    /** A peak enlarges the buffer at once. Afterwards each is up to half of the last, since seals would wait while a large one is spilled. */
    public synchronized void setPeak(boolean peak) {
        this.peak = peak;
        capacityBytes = peak ? sizes.peakBufferBytes() : capacityBytes;
    }

    /** Closes the buffer and opens another. The last spill must have finished. */
    public synchronized MemtableFlush beginSpill(long nowMillis) {
        check(spill == null, "one buffer is spilled at a time");
        Memtable closed = layers.buffers().getFirst();
        layers = new Layers(List.of(new Memtable(closed.streamCount()), closed), layers.states(), layers.history());
        capacityBytes =
                peak ? capacityBytes : Math.max(sizes.bufferBytes(), Math.min(capacityBytes / 2, closed.sizeBytes()));
        spill = new MemtableFlush(this, closed, progress, nowMillis);
        return spill;
    }

    /** Makes everything durable, at full speed. Nobody else may be spilling. */
    public void spillNow(long nowMillis) {
        MemtableFlush begun;
        synchronized (this) {
            begun = spill;
        }
        if (begun != null) {
            begun.finish();
        }
        beginSpill(nowMillis).finish();
    }

    public StoreSizes sizes() {
        return sizes;
    }

    public WritePacer pacer() {
        return pacer;
    }

    /** Begins a run of about that size, or of any size if 0. */
    public RunWriter newRun(Tree tree, long expectedBytes) {
        return new RunWriter(files(tree), sizes, pacer, expectedBytes);
    }

    public TableFiles files(Tree tree) {
        return tree == Tree.STATES ? stateFiles : historyFiles;
    }

    /** Newest first. */
    public List<SortedRun> runs(Tree tree) {
        return manifest.of(tree).newestFirst();
    }

    /** The table must not be retired. */
    public SortedRun runOf(Tree tree, Table table) {
        return runs(tree).stream()
                .filter(run -> run.tables().contains(table))
                .findFirst()
                .orElseThrow();
    }

    /** Replaces runs by others that mean the same, durably, and gives up the tables that are no longer among them. */
    public void changeRuns(Tree tree, UnaryOperator<List<SortedRun>> change) {
        synchronized (manifestFiles) {
            List<SortedRun> before = runs(tree);
            commit(manifest.next(tree, manifest.of(tree).with(change.apply(before))), false);
            Set<Table> dropped = tablesOnlyIn(before, runs(tree));
            dropped.removeAll(tablesOnlyIn(runs(tree), before));
            files(tree).retire(List.copyOf(dropped));
        }
    }

    /** Most changes leave most runs as they are, and those are not looked into. */
    private static Set<Table> tablesOnlyIn(List<SortedRun> runs, List<SortedRun> others) {
        return runs.stream()
                .filter(run -> !others.contains(run))
                .flatMap(run -> run.tables().stream())
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    public ScrubProgress scrub(Tree tree) {
        return manifest.of(tree).scrub();
    }

    public void setScrub(Tree tree, ScrubProgress scrub) {
        synchronized (manifestFiles) {
            commit(manifest.next(tree, new Manifest.Runs(runs(tree), scrub)), false);
        }
    }

    /** Counts what has arrived for a tree since the store was opened, which is what its merges must keep up with. */
    public long bytesSealed(Tree tree) {
        return (tree == Tree.STATES ? stateBytesSealed : historyBytesSealed).get();
    }

    /** Rises whenever history has been durably deleted. */
    public long spillsWithCuts() {
        return spillsWithCuts.get();
    }

    public IndexCache cache() {
        return cache;
    }

    /** The size of the tables that spills have written since the store was opened. */
    public long spilledBytes() {
        return spilledBytes.get();
    }

    @Override
    public void close() {
        stateFiles.close();
        historyFiles.close();
    }

    /** For a reader that minds no retired table. */
    Layers layers() {
        return layers;
    }

    /** Asks the present layers, and the next if a merge replaces a table meanwhile. */
    <T extends @Nullable Object> T read(Function<Layers, T> query) {
        while (true) {
            Layers asked = layers;
            try {
                return query.apply(asked);
            } catch (RetiredException e) {
                check(!asked.equals(layers), "a table is retired only after it has left the layers");
            }
        }
    }

    void spilled(List<Table> states, List<Table> history, Progress covered) {
        synchronized (manifestFiles) {
            commit(
                    new Manifest(
                            manifest.sequence() + 1,
                            covered,
                            manifest.states().under(states),
                            manifest.history().under(history)),
                    true);
            if (history.stream().anyMatch(table -> table.info().flagged() > 0)) {
                spillsWithCuts.incrementAndGet();
            }
            spilledBytes.addAndGet(new SortedRun(states).storedBytes() + new SortedRun(history).storedBytes());
            stateFiles.retire(List.of());
            historyFiles.retire(List.of());
        }
    }

    private void commit(Manifest next, boolean endsSpill) {
        manifestFiles.save(next.encodeChange(manifest), next::encode);
        manifest = next;
        largestTableBytes = next.history().largestTableBytes();
        synchronized (this) {
            layers = new Layers(endsSpill ? List.of(layers.buffers().getFirst()) : layers.buffers(), next);
            spill = endsSpill ? null : spill;
        }
    }
}
