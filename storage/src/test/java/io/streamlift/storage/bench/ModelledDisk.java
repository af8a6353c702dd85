package io.streamlift.storage.bench;

import io.streamlift.storage.engine.Volume;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A disk of 125 MiB/s that serves flushes in the order they come. Nothing is really flushed, so neither the machine's disk nor its
 * load shows in the waits that this notes.
 */
final class ModelledDisk {
    private static final double BYTES_PER_NANO = (125 << 20) / 1e9;
    private static final long FLUSH_NANOS = 100_000;
    private static final long WINDOW_NANOS = 100_000_000;

    private final List<Long> journalWaitMicros = new ArrayList<>();
    private final Map<Long, Long> bytesByWindow = new HashMap<>();
    private long freeAtNanos = System.nanoTime();

    /** For each flush of the journal so far, how long the disk still needed for what was ahead of it. */
    synchronized long[] journalWaitMicros() {
        return journalWaitMicros.stream().mapToLong(Long::longValue).toArray();
    }

    /** The rate, in MB/s, of each tenth of a second, in rising order. */
    synchronized long[] rates() {
        return bytesByWindow.values().stream()
                .mapToLong(bytes -> bytes * 1000 / WINDOW_NANOS)
                .sorted()
                .toArray();
    }

    Volume wrap(Volume volume) {
        return new ModelledVolume(volume, this);
    }

    private synchronized long enqueue(String file, long bytes) {
        long now = System.nanoTime();
        if (file.startsWith("journal-")) {
            journalWaitMicros.add(Math.max(0, freeAtNanos - now) / 1000);
        }
        freeAtNanos = Math.max(now, freeAtNanos) + Math.max(FLUSH_NANOS, (long) (bytes / BYTES_PER_NANO));
        bytesByWindow.merge(freeAtNanos / WINDOW_NANOS, bytes, Long::sum);
        return freeAtNanos;
    }

    private record ModelledVolume(Volume volume, ModelledDisk disk) implements Volume {
        @Override
        public Folder folder() {
            return new ModelledFolder(volume.folder(), disk);
        }

        @Override
        public Folder outerFolder() {
            return volume.outerFolder();
        }

        @Override
        public void setAside() {
            volume.setAside();
        }

        @Override
        public int countSetAside() {
            return volume.countSetAside();
        }

        @Override
        public long usedBytes() {
            return volume.usedBytes();
        }

        @Override
        public long freeBytes() {
            return volume.freeBytes();
        }
    }

    private record ModelledFolder(Folder folder, ModelledDisk disk) implements Folder {
        @Override
        public List<String> list() {
            return folder.list();
        }

        @Override
        public OpenFile create(String name) {
            return new ModelledFile(name, folder.create(name), disk, new AtomicLong());
        }

        @Override
        public OpenFile open(String name) {
            return new ModelledFile(name, folder.open(name), disk, new AtomicLong());
        }

        @Override
        public void rename(String from, String to) {
            folder.rename(from, to);
        }

        @Override
        public void delete(String name) {
            folder.delete(name);
        }
    }

    private record ModelledFile(String name, OpenFile file, ModelledDisk disk, AtomicLong unflushedBytes)
            implements OpenFile {
        @Override
        public long size() {
            return file.size();
        }

        @Override
        public void read(long offset, byte[] into, int length) {
            file.read(offset, into, length);
        }

        @Override
        public void write(long offset, byte[] bytes, int length) {
            unflushedBytes.addAndGet(length);
            file.write(offset, bytes, length);
        }

        @Override
        public boolean allocate(long size) {
            return file.allocate(size);
        }

        @Override
        public void flush() {
            for (long doneNanos = disk.enqueue(name, unflushedBytes.getAndSet(0)); System.nanoTime() < doneNanos; ) {
                LockSupport.parkNanos(doneNanos - System.nanoTime());
            }
        }

        @Override
        public void truncate(long size) {
            file.truncate(size);
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
