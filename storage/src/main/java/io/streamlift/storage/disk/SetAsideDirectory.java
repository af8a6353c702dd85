package io.streamlift.storage.disk;

import io.streamlift.storage.Identity;
import io.streamlift.storage.engine.IdentityFile;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.journal.Geometry;
import io.streamlift.storage.journal.Recovery;
import io.streamlift.storage.kv.KeyValueStore;
import io.streamlift.storage.kv.RocksStore;
import io.streamlift.storage.sealed.Families;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.Progress;
import io.streamlift.storage.sealed.States;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a node set aside, for an operator's last-resort recovery, and changes no file. It yields whatever is still
 * intact. Every method blocks, and may throw {@link DamagedException}.
 */
public final class SetAsideDirectory implements AutoCloseable {
    private static final long MEMORY_BYTES = 64 << 20;

    private final Folder folder;
    private final KeyValueStore store;

    private SetAsideDirectory(Folder folder, KeyValueStore store) {
        this.folder = folder;
        this.store = store;
    }

    /** The directories that were set aside within a node's data directory, oldest first. */
    public static List<Path> listIn(Path dataDirectory) {
        return DiskVolume.setAsideIn(dataDirectory);
    }

    public static SetAsideDirectory open(Path directory) {
        return new SetAsideDirectory(
                new DiskFolder(directory, false),
                RocksStore.openReadOnly(directory.resolve(DiskVolume.STORE), Families.ALL, MEMORY_BYTES));
    }

    public @Nullable Identity identity() {
        return IdentityFile.load(folder);
    }

    public States states() {
        return new States(store);
    }

    public History history() {
        return new History(store);
    }

    /**
     * Hands over the unsealed batches, oldest first, as far as the journal is intact.
     *
     * @return why it stopped early, or null if it did not
     */
    public @Nullable String replay(Consumer<byte[]> batches) {
        Progress progress = Progress.load(store);
        Recovery recovery = Recovery.scan(folder, Geometry.STANDARD, progress.salt(), progress.replayFrom());
        recovery.replay(batches);
        return recovery.damage();
    }

    @Override
    public void close() {
        store.close();
    }
}
