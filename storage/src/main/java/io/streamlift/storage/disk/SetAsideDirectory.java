package io.streamlift.storage.disk;

import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Heard;
import io.streamlift.storage.Identity;
import io.streamlift.storage.WitnessStatement;
import io.streamlift.storage.engine.HeardFile;
import io.streamlift.storage.engine.IdentityFile;
import io.streamlift.storage.engine.StoppedWitness;
import io.streamlift.storage.engine.WitnessStore;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.journal.Geometry;
import io.streamlift.storage.journal.JournalSalvage;
import io.streamlift.storage.journal.Recovery;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.Progress;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.States;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.table.UnreadableException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a node set aside, for an operator's last-resort recovery, and changes no file. It yields whatever is still
 * intact. Every method blocks, and may throw {@link DamagedException}.
 */
public final class SetAsideDirectory implements AutoCloseable {
    private static final long MEMORY_BYTES = 64 << 20;

    private final Folder folder;
    private final Geometry geometry;
    private final SealedStore store;
    private final StoppedWitness witness;

    private SetAsideDirectory(Folder folder, Geometry geometry, SealedStore store) {
        this.folder = folder;
        this.geometry = geometry;
        this.store = store;
        witness = new StoppedWitness(folder);
    }

    /** The directories that were set aside within a node's data directory, oldest first. */
    public static List<Path> listIn(Path dataDirectory) {
        return DiskVolume.setAsideIn(dataDirectory);
    }

    /** What to {@link #open} within the data directory of a node, which must not be running. */
    public static Path ofStoppedNode(Path dataDirectory) throws IOException {
        Path live = dataDirectory.resolve(DiskVolume.LIVE);
        if (!holdsStore(live)) {
            throw new IOException(dataDirectory + " is not a node's data directory");
        }
        try (FileChannel lock = FileChannel.open(dataDirectory.resolve(DiskVolume.LOCK))) {
            if (lock.tryLock(0, Long.MAX_VALUE, true) == null) {
                throw new IOException("a node still runs on " + dataDirectory + "; stop it first");
            }
        }
        return live.toRealPath();
    }

    /** Whether the directory looks like one that {@link #open} is for. */
    public static boolean holdsStore(Path directory) {
        return Files.isDirectory(directory) && SealedStore.isIn(new DiskFolder(directory, false));
    }

    /** As {@link #identity}, without opening the store. */
    public static @Nullable Identity identityOf(Path directory) {
        return IdentityFile.load(new DiskFolder(directory, false));
    }

    public static SetAsideDirectory open(Path directory) {
        return open(new DiskFolder(directory, false), Geometry.STANDARD);
    }

    /** For a simulated disk, whose journal has other sizes. */
    public static SetAsideDirectory open(Folder folder, Geometry geometry) {
        return new SetAsideDirectory(folder, geometry, new SealedStore(folder, StoreSizes.within(MEMORY_BYTES)));
    }

    public @Nullable Identity identity() {
        return IdentityFile.load(folder);
    }

    /** What other nodes had last stated to this one. It is complete only after the {@link #replay}. */
    public List<WitnessStatement> witnessed() {
        return witness.statements();
    }

    /** How far it had heard its peers' journals come, up to some seconds before a crash. */
    public List<DiskWatermark> heard() {
        return Heard.watermarksOf(HeardFile.read(folder));
    }

    public States states() {
        return new States(store);
    }

    /** Consecutive chunks from a position on. The list is empty if that is damaged, or a file that it needs is. */
    public List<Chunk> readHistory(StreamName stream, long from, long toExclusive, int maxBytes) {
        try {
            return new History(store).read(stream, from, toExclusive, false, maxBytes);
        } catch (DamagedException | UnreadableException e) {
            return List.of();
        }
    }

    /** As {@link History#nextBoundary}. */
    public long nextChunkBoundary(StreamName stream, long position) {
        return new History(store).nextBoundary(stream, position);
    }

    /**
     * Hands over the unsealed batches that are intact, oldest first, and returns the position at which the journal ends.
     *
     * @param damage told, in order with them, of each place where some may be missing
     */
    public long replay(Consumer<byte[]> batches, Consumer<String> damage) {
        Progress progress = store.progress();
        Consumer<byte[]> ofShards = batch -> {
            if (WitnessStore.isStatement(batch)) {
                witness.replay(batch);
            } else {
                batches.accept(batch);
            }
        };
        return new JournalSalvage(folder, geometry, progress.salt(), ofShards, damage)
                .replay(progress.replayFrom(), progress.journalEnd());
    }

    /**
     * How far the journal is certainly durable, which its last frame may not be. It is empty if no node could start on the journal. Unlike
     * {@link #replay}, this takes a torn last frame for the work of a power cut.
     */
    public OptionalLong durableEnd() {
        Progress progress = store.progress();
        Recovery recovery = Recovery.scan(folder, geometry, progress.salt(), progress.replayFrom());
        return recovery.damage() == null && recovery.end() >= progress.journalEnd()
                ? OptionalLong.of(Math.max(recovery.lastFrame(), progress.journalEnd()))
                : OptionalLong.empty();
    }

    /** The latest reading of the node's age clock that was saved. The identity's own may be ten minutes older. */
    public long clockMillis(Identity identity) {
        return Math.max(
                identity.clockMillis(),
                HeardFile.read(folder)
                        .getOrDefault(identity.node(), Heard.NOTHING)
                        .clockIn(identity.boot()));
    }

    /** Whether every table that the manifest lists is there in its full length. It reads none of them. */
    public boolean hasAllTables() {
        return Arrays.stream(Tree.values())
                .allMatch(tree -> store.runs(tree).stream()
                        .flatMap(run -> run.tables().stream())
                        .allMatch(store.files(tree)::isWhole));
    }

    @Override
    public void close() {
        store.close();
    }
}
