package io.streamlift.storage.memory;

import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** A {@link Folder} that can lose power, rot, and fail at any chosen step. */
public final class MemoryFolder implements Folder {
    private final NavigableMap<String, MemoryFile> files = new TreeMap<>();
    private final Set<String> undurableNames = new TreeSet<>();
    private long changesBeforeFailure = Long.MAX_VALUE;
    private long readBytes;
    private long writtenBytes;
    private long allocations;

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public OpenFile create(String name) {
        change();
        files.put(name, new MemoryFile());
        undurableNames.add(name);
        return open(name);
    }

    @Override
    public OpenFile open(String name) {
        return new Handle(file(name));
    }

    @Override
    public void rename(String from, String to) {
        change();
        files.put(to, file(from));
        files.remove(from);
        undurableNames.clear();
    }

    @Override
    public void delete(String name) {
        change();
        files.remove(name);
        undurableNames.clear();
    }

    /** Lets this many more writes, flushes, renames and the like succeed, and fails all after them as a full disk. */
    public void failAfter(long changes) {
        changesBeforeFailure = changes;
    }

    public void stopFailing() {
        changesBeforeFailure = Long.MAX_VALUE;
    }

    public boolean isFailing() {
        return changesBeforeFailure == 0;
    }

    /** Cuts the power: whatever was not flushed is kept, dropped or torn, sector by sector. */
    public void crash(RandomGenerator random) {
        for (String name : undurableNames) {
            if (random.nextBoolean()) {
                files.remove(name);
            }
        }
        undurableNames.clear();
        files.values().forEach(file -> file.crash(random));
    }

    public void flipBit(String name, long bit) {
        file(name).flipBit(bit);
    }

    /** Has the next reads of that byte, this many, come back with a wrong bit. The file stays sound. */
    public void misread(String name, int offset, int times) {
        file(name).misread(offset, times);
    }

    /** Has every read that covers that byte fail, as on a bad sector. A negative offset ends this. */
    public void refuseReads(String name, int offset) {
        file(name).refuseReads(offset);
    }

    public long readBytes() {
        return readBytes;
    }

    public long writtenBytes() {
        return writtenBytes;
    }

    public long sizeBytes() {
        return files.values().stream().mapToLong(MemoryFile::size).sum();
    }

    /** An independent folder with the same content, of which the same is unflushed. It is not failing. */
    public MemoryFolder copy() {
        MemoryFolder copy = new MemoryFolder();
        files.forEach((name, file) -> copy.files.put(name, file.copy()));
        copy.undurableNames.addAll(undurableNames);
        return copy;
    }

    /** Counts one change to the disk, or fails it. */
    void change() {
        if (isFailing()) {
            throw new UncheckedIOException(new IOException("No space left on device"));
        }
        changesBeforeFailure--;
    }

    private MemoryFile file(String name) {
        MemoryFile file = files.get(name);
        if (file == null) {
            throw new UncheckedIOException(new NoSuchFileException(name));
        }
        return file;
    }

    private final class Handle implements OpenFile {
        private final MemoryFile file;

        Handle(MemoryFile file) {
            this.file = file;
        }

        @Override
        public long size() {
            return file.size();
        }

        @Override
        public void read(long offset, byte[] into, int length) {
            readBytes += length;
            file.read(Math.toIntExact(offset), into, length);
        }

        /** Half of all places count as cached, so that callers meet both answers. */
        @Override
        public boolean readIfCached(long offset, byte[] into, int length) {
            boolean cached = Long.bitCount(offset) % 2 == 0 && !file.refuses(Math.toIntExact(offset), length);
            if (cached) {
                read(offset, into, length);
            }
            return cached;
        }

        @Override
        public void write(long offset, byte[] bytes, int length) {
            change();
            writtenBytes += length;
            file.write(Math.toIntExact(offset), bytes, length);
        }

        /** One in four fails half way, so that callers meet both answers. */
        @Override
        public boolean allocate(long size) {
            change();
            boolean whole = ++allocations % 4 != 0;
            int length = Math.toIntExact(whole ? size : size / 2);
            file.write(0, new byte[length], length);
            return whole;
        }

        @Override
        public void flush() {
            if (isFailing()) {
                file.failFlush();
            }
            change();
            file.flush();
        }

        @Override
        public void writeBack() {
            change();
        }

        @Override
        public void truncate(long size) {
            change();
            file.truncate(Math.toIntExact(size));
        }

        @Override
        public void close() {}
    }
}
