package io.streamlift.registry.raft;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.UnsupportedFormatException;
import io.streamlift.registry.kv.RocksStore;
import io.streamlift.registry.state.Registry;
import io.streamlift.storage.DamagedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * RocksDB checkpoints, each a directory named {@code term_index}. Their large files are hard links, so making and
 * restoring one costs the same whatever the size. One may hold commands beyond its index, which replay then skips.
 */
final class Snapshots implements StateMachineStorage {
    private static final Pattern NAME = Pattern.compile("([0-9]+)_([0-9]+)");

    /** The older ones may still be on their way to a member that lags. */
    private static final int KEPT = 3;

    /** 500 MB a second. A member that is stopping waits for this. */
    private static final long DELETING_NANOS_PER_BYTE = 2;

    private static final long VERIFYING_MEMORY_BYTES = 16 << 20;

    private final Path scratch;
    private @Nullable Path directory;
    private @Nullable Path incoming;
    private volatile @Nullable SnapshotInfo latest;
    private volatile long latestBytes;

    Snapshots(Path scratch) {
        this.scratch = scratch;
    }

    @Override
    public void init(RaftStorage storage) throws IOException {
        directory = storage.getStorageDir().getStateMachineDir().toPath().toAbsolutePath();
        endInterruptedSwap(directory);
        Files.createDirectories(directory);
        incoming = storage.getStorageDir().getTmpDir().toPath();
        FileUtils.deleteFully(incoming);
        rescan();
    }

    /** Ratis moves the old snapshots aside, and only then moves a received one into their place. The log may need the old ones. */
    private static void endInterruptedSwap(Path directory) throws IOException {
        List<Path> aside;
        try (Stream<Path> siblings = Files.list(requireNonNull(directory.getParent()))) {
            aside = siblings.filter(path -> path.getFileName().toString().startsWith(directory.getFileName() + ".tmp"))
                    .sorted()
                    .toList();
        }
        for (Path old : aside.reversed()) {
            if (Files.notExists(directory)) {
                Files.move(old, directory, StandardCopyOption.ATOMIC_MOVE);
            } else {
                FileUtils.deleteFully(old);
            }
        }
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return latest;
    }

    /** The size of the tables in the latest snapshot. */
    long latestBytes() {
        return latestBytes;
    }

    @Override
    public void format() {
        // A new directory has no snapshots to remove.
    }

    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {
        // Ratis calls this on the thread that applies commands, so it is left to make.
    }

    /** Checkpoints a store that has applied at least this entry. Commands may go on meanwhile. */
    void make(RocksStore store, TermIndex applied) throws IOException {
        FileUtils.deleteFully(scratch);
        store.checkpoint(scratch);
        Files.move(scratch, pathOf(applied), StandardCopyOption.ATOMIC_MOVE);
        force(requireNonNull(directory));
        List<TermIndex> all = rescan();
        for (TermIndex old : all.subList(0, Math.max(0, all.size() - KEPT))) {
            deleteGently(pathOf(old));
        }
    }

    /** A snapshot may hold the last links to all the inputs of a large compaction, and whoever shares the disk waits while they are freed. */
    private static void deleteGently(Path snapshot) throws IOException {
        for (Path file : filesOf(snapshot)) {
            long freedBytes = Files.getAttribute(file, "unix:nlink").equals(1) ? Files.size(file) : 0;
            Files.delete(file);
            LockSupport.parkNanos(freedBytes * DELETING_NANOS_PER_BYTE);
        }
        FileUtils.deleteFully(snapshot);
    }

    /** Reads a whole snapshot of this member, and fails unless it is sound. */
    void verify(TermIndex snapshot) throws IOException {
        verify(pathOf(snapshot), snapshot);
    }

    /** False only if it is known to be gone, and not if the disk fails to say. */
    boolean exists(TermIndex snapshot) {
        return !Files.notExists(pathOf(snapshot));
    }

    void discardReceived() throws IOException {
        FileUtils.deleteFully(requireNonNull(incoming));
    }

    /** Fails, and discards what has come, unless the snapshot that this transfer has just brought is sound. */
    void verifyReceived(SnapshotChunkProto last) throws IOException {
        TermIndex snapshot = TermIndex.valueOf(last.getTermIndex());
        // Where Ratis gathers the files.
        Path transfer = requireNonNull(incoming).resolve("snapshot-" + last.getRequestId());
        try {
            verify(transfer.resolve(pathOf(snapshot).getFileName()), snapshot);
        } catch (IOException e) {
            FileUtils.deleteFully(transfer);
            throw e;
        }
    }

    private static void verify(Path files, TermIndex snapshot) throws IOException {
        try (RocksStore store = RocksStore.openReadOnly(files, Registry.FAMILIES, VERIFYING_MEMORY_BYTES)) {
            store.verify();
            requireReached(files, snapshot, new Registry(store).position());
        } catch (UnsupportedFormatException | UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        } catch (DamagedException | MalformedException e) {
            throw new DamagedSnapshotException(files, e);
        }
    }

    /** Fails unless a store that was opened from this snapshot, and is at that position, has all of its commands. */
    void requireReached(TermIndex snapshot, long position) throws IOException {
        requireReached(pathOf(snapshot), snapshot, position);
    }

    /** RocksDB takes damage at the end of its manifest for a torn write, and opens an earlier state. */
    private static void requireReached(Path files, TermIndex snapshot, long position) throws IOException {
        if (position <= snapshot.getIndex()) {
            throw new DamagedSnapshotException(files, new DamagedException("it ends at position " + position));
        }
    }

    /** Ratis does not flush a snapshot that it has received, before it drops the older ones and the log for it. */
    void flushReceived() throws IOException {
        try (Stream<Path> files = Files.walk(requireNonNull(incoming))) {
            for (Path file : files.toList()) {
                force(file);
            }
        }
    }

    /** Takes up a snapshot that Ratis has just moved into place. */
    void adoptInstalled() throws IOException {
        rescan();
        force(requireNonNull(directory));
        force(requireNonNull(directory.getParent()));
    }

    /** Replaces whatever is in the directory with the latest snapshot, or with nothing. */
    void restoreTo(Path live) throws IOException {
        FileUtils.deleteFully(live);
        Files.createDirectories(live);
        SnapshotInfo snapshot = latest;
        for (FileInfo file : snapshot == null ? List.<FileInfo>of() : snapshot.getFiles()) {
            Path target = live.resolve(file.getPath().getFileName());
            if (isTable(target)) {
                Files.createLink(target, file.getPath());
            } else {
                Files.copy(file.getPath(), target);
            }
        }
    }

    /** Returns every snapshot, oldest first. */
    private List<TermIndex> rescan() throws IOException {
        List<TermIndex> all;
        try (Stream<Path> entries = Files.list(requireNonNull(directory))) {
            all = entries.map(path -> NAME.matcher(path.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(name -> TermIndex.valueOf(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                    .sorted()
                    .toList();
        }
        if (!all.isEmpty()) {
            TermIndex last = all.getLast();
            List<FileInfo> files = filesOf(pathOf(last)).stream()
                    .map(file -> new FileInfo(file, null))
                    .toList();
            latestBytes = files.stream()
                    .filter(file -> isTable(file.getPath()))
                    .mapToLong(FileInfo::getFileSize)
                    .sum();
            latest = new FileListSnapshotInfo(files, last.getTerm(), last.getIndex());
        }
        return all;
    }

    private static boolean isTable(Path file) {
        return file.toString().endsWith(".sst");
    }

    private Path pathOf(TermIndex snapshot) {
        return requireNonNull(directory).resolve(snapshot.getTerm() + "_" + snapshot.getIndex());
    }

    /** Without the digests that Ratis leaves beside the files it has received. */
    private static List<Path> filesOf(Path snapshot) throws IOException {
        try (Stream<Path> files = Files.list(snapshot)) {
            return files.filter(file -> !file.toString().endsWith(".md5"))
                    .sorted()
                    .toList();
        }
    }

    private static void force(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
