package io.streamlift.storage.disk;

import io.streamlift.storage.NoRoomException;
import io.streamlift.storage.engine.Volume;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits out a disk that something else has filled. The thread whose change found no room repeats it until there is,
 * while readers go on, and so does the journal, in the segments that it has. A flush is never repeated.
 */
final class WaitingVolume implements Volume {
    private static final Logger LOG = LoggerFactory.getLogger(WaitingVolume.class);
    private static final long RETRY_MILLIS = 100;
    private static final long ATTEMPTS_PER_WARNING = 600;

    private final Volume volume;
    private final BooleanSupplier mayWait;
    private final AtomicInteger waiting = new AtomicInteger();

    /** {@code mayWait} is asked on the thread that would, before each wait. */
    WaitingVolume(Volume volume, BooleanSupplier mayWait) {
        this.volume = volume;
        this.mayWait = mayWait;
    }

    @Override
    public Folder folder() {
        return new WaitingFolder(volume.folder());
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
    public long sizeBytes() {
        return volume.sizeBytes();
    }

    /** None while a change waits, since a quota or a lack of inodes does not show in what the file system reports. */
    @Override
    public long freeBytes() {
        return waiting.get() > 0 ? 0 : volume.freeBytes();
    }

    @Override
    public void measureFree() {
        volume.measureFree();
    }

    private void make(Runnable change) {
        var _ = get(() -> {
            change.run();
            return change;
        });
    }

    private <T> T get(Supplier<T> change) {
        long failures = 0;
        try {
            while (true) {
                try {
                    return change.get();
                } catch (NoRoomException e) {
                    if (!mayWait.getAsBoolean()) {
                        throw e;
                    }
                    waiting.addAndGet(failures == 0 ? 1 : 0);
                    if (failures++ % ATTEMPTS_PER_WARNING == 0) {
                        LOG.warn("The disk is full, so appends are refused until it has room: {}", e.getMessage());
                    }
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
                }
            }
        } finally {
            if (failures > 0) {
                waiting.decrementAndGet();
            }
        }
    }

    private final class WaitingFolder implements Folder {
        private final Folder folder;

        WaitingFolder(Folder folder) {
            this.folder = folder;
        }

        @Override
        public List<String> list() {
            return folder.list();
        }

        @Override
        public OpenFile create(String name) {
            return new WaitingFile(get(() -> folder.create(name)));
        }

        @Override
        public OpenFile open(String name) {
            return new WaitingFile(folder.open(name));
        }

        @Override
        public OpenFile openToRead(String name) {
            return folder.openToRead(name);
        }

        @Override
        public void rename(String from, String to) {
            make(() -> folder.rename(from, to));
        }

        @Override
        public void delete(String name) {
            make(() -> folder.delete(name));
        }
    }

    private final class WaitingFile implements OpenFile {
        private final OpenFile file;

        WaitingFile(OpenFile file) {
            this.file = file;
        }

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
            make(() -> file.write(offset, bytes, length));
        }

        @Override
        public boolean allocate(long size) {
            return file.allocate(size);
        }

        @Override
        public void flush() {
            file.flush();
        }

        @Override
        public void writeBack() {
            file.writeBack();
        }

        @Override
        public void truncate(long size) {
            make(() -> file.truncate(size));
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
