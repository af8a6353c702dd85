package io.streamlift.storage.disk;

import io.streamlift.protocol.file.CopiedDirectory;
import io.streamlift.storage.engine.JoinToken;
import io.streamlift.storage.engine.Reserve;
import io.streamlift.storage.engine.Volume;
import io.streamlift.storage.file.Folder;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A data directory, locked for one process.
 *
 * <pre>
 * node.lock
 * registry-members
 * reserve        room for a start on a full disk
 * join-token     only while a new node/ waits to be admitted
 * node/          identity, and the files of the journal and the store
 * saved-copies/  events that streams went on without after a vouch
 * set-aside-1/   what node/ once was
 * </pre>
 */
final class DiskVolume implements Volume, AutoCloseable {

    /** Appends are refused by the free space, so while the disk is being written that must be fresh. */
    private static final long MEASURE_FREE_NANOS = 2_000_000;

    /** The journal's flushes take no room, and appends would wait for the measuring. But something else may be filling the disk. */
    private static final long MEASURE_AFTER_OVERWRITE_NANOS = 50_000_000;

    /** Listing the directory may take one part in so many of the time, but is done at least once a minute. */
    private static final int LISTING_SHARE = 100;

    private static final long MAX_LISTING_PAUSE_NANOS = 60_000_000_000L;

    static final String LOCK = "node.lock";
    static final String LIVE = "node";
    private static final String SET_ASIDE = "set-aside-";

    /** Closing any channel to a file drops the process's lock on it, so a second attempt must not get that far. */
    private static final Set<Path> LOCKED_HERE = ConcurrentHashMap.newKeySet();

    private final Path root;
    private final Path live;
    private final FileChannel lock;
    private final CopiedDirectory flushed;
    private volatile long usedBytes;
    private volatile long freeBytes;
    private volatile long sizeBytes;
    private volatile long freeMeasuredNanos;
    private long listAgainNanos = System.nanoTime();

    DiskVolume(Path directory) throws IOException {
        DiskFolder.createDirectory(directory);
        root = directory.toRealPath();
        live = root.resolve(LIVE);
        requireNothingForeign(root);
        lock = lock(root);
        flushed = CopiedDirectory.flushIfNew(root, LOCK, lock);
        DiskFolder.createDirectory(live);
        // A process that was killed just after a rename has left the new name in the cache alone.
        DiskFolder.flushDirectory(root);
        DiskFolder.flushDirectory(live);
        measure();
    }

    static List<Path> setAsideIn(Path root) {
        List<String> names = new DiskFolder(root, false).list();
        return names.stream()
                .filter(name -> name.matches(SET_ASIDE + "[0-9]{1,9}"))
                .sorted(Comparator.comparingInt(DiskVolume::numberOf))
                .map(root::resolve)
                .toList();
    }

    @Override
    public Folder folder() {
        return new DiskFolder(live, true, grown -> {
            flushed.noteInUse();
            measureFreeIfDue(grown);
        });
    }

    @Override
    public Folder outerFolder() {
        return new DiskFolder(root, true);
    }

    @Override
    public void setAside() {
        List<Path> earlier = setAsideIn(root);
        int last =
                earlier.isEmpty() ? 0 : numberOf(earlier.getLast().getFileName().toString());
        new DiskFolder(root, true).rename(LIVE, SET_ASIDE + (last + 1));
        DiskFolder.createDirectory(live);
    }

    @Override
    public int countSetAside() {
        return setAsideIn(root).size();
    }

    @Override
    public long usedBytes() {
        return usedBytes;
    }

    @Override
    public long sizeBytes() {
        return sizeBytes;
    }

    @Override
    public long freeBytes() {
        return freeBytes;
    }

    /** Refreshes the sizes. The directory's is refreshed less often if it has so many files that this takes long. */
    void measure() {
        long began = System.nanoTime();
        if (began - listAgainNanos >= 0) {
            usedBytes = sizeOf(root.toFile());
            listAgainNanos = began + Math.min(LISTING_SHARE * (System.nanoTime() - began), MAX_LISTING_PAUSE_NANOS);
        }
        sizeBytes = root.toFile().getTotalSpace();
        measureFree();
    }

    private void measureFreeIfDue(boolean grown) {
        if (System.nanoTime() - freeMeasuredNanos >= (grown ? MEASURE_FREE_NANOS : MEASURE_AFTER_OVERWRITE_NANOS)) {
            measureFree();
        }
    }

    @Override
    public void measureFree() {
        freeMeasuredNanos = System.nanoTime();
        freeBytes = root.toFile().getUsableSpace();
    }

    @Override
    public void close() throws IOException {
        lock.close();
        LOCKED_HERE.remove(root);
    }

    /** With java.io, which counts a file that has just been deleted as empty instead of throwing. */
    private static long sizeOf(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(DiskVolume::sizeOf).sum();
    }

    private static int numberOf(String setAsideName) {
        return Integer.parseInt(setAsideName.substring(SET_ASIDE.length()));
    }

    private static void requireNothingForeign(Path root) throws IOException {
        List<String> names = new DiskFolder(root, false).list();
        if (names.contains(LIVE)) {
            return;
        }
        for (String name : names) {
            if (!(name.equals(LOCK)
                    || name.equals(Reserve.NAME)
                    || name.startsWith(SET_ASIDE)
                    || name.startsWith(JoinToken.NAME)
                    || name.startsWith(DiskStorage.REGISTRY_MEMBERS)
                    || name.equals(DiskStorage.AUDIT_NOTES)
                    || name.equals(DiskStorage.SAVED_COPIES)
                    || name.startsWith(".")
                    || name.equals("lost+found"))) {
                throw new IOException(root + " holds '" + name + "', so it is not a node's data directory. Is it a"
                        + " registry member's? Give the node an empty directory of its own");
            }
        }
    }

    private static FileChannel lock(Path root) throws IOException {
        if (LOCKED_HERE.add(root)) {
            FileChannel channel = null;
            boolean locked = false;
            try {
                channel = FileChannel.open(
                        root.resolve(LOCK),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE);
                locked = channel.tryLock() != null;
                if (locked) {
                    return channel;
                }
                channel.close();
            } finally {
                if (!locked) {
                    LOCKED_HERE.remove(root);
                }
            }
        }
        throw new IOException("the data directory " + root + " is in use by another node");
    }
}
