package io.streamlift.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.streamlift.storage.file.OpenFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;

/**
 * A file that is only read, with the kernel's read-ahead turned off. That may fetch megabytes for a read of a few hundred bytes, and the
 * journal's flushes then wait behind them. This reads ahead by one small piece instead. See journal/cold-loads.md.
 */
final class LinuxTableFile implements OpenFile {
    /** The most that the disk is asked for at once. */
    private static final int PIECE_BYTES = 128 << 10;

    /** A read that goes to the disk this near an earlier one is taken for part of a scan. */
    private static final int NEAR_BYTES = PIECE_BYTES / 2;

    private static final int REMEMBERED_READS = 4;

    /** Each thread's {@code iovec}, followed by the buffer that it describes. */
    private static final int VECTOR_BYTES = 2 * Long.BYTES;

    private static final ThreadLocal<MemorySegment> BUFFERS = ThreadLocal.withInitial(LinuxTableFile::newBuffer);

    /** Virtual threads borrow theirs, since a salvage starts one for each stream and only a collection frees a buffer. */
    private static final Queue<MemorySegment> IDLE_BUFFERS = new ConcurrentLinkedQueue<>();

    private final int descriptor;
    private final long size;
    private final Supplier<OpenFile> ordinary;

    /** Where the last reads that went to the disk have ended. */
    private final AtomicLongArray fetchedEnds = new AtomicLongArray(REMEMBERED_READS);

    private final AtomicInteger fetches = new AtomicInteger();
    private final AtomicBoolean closed = new AtomicBoolean();

    private LinuxTableFile(int descriptor, long size, Supplier<OpenFile> ordinary) {
        this.descriptor = descriptor;
        this.size = size;
        this.ordinary = ordinary;
    }

    /** {@code ordinary} opens the file through the JDK, which is left to deal with every failure, and to put it in words. */
    static OpenFile open(Path path, Supplier<OpenFile> ordinary) {
        long size;
        try (OpenFile file = ordinary.get()) {
            size = file.size();
        }
        int descriptor = Linux.openToRead(path);
        if (descriptor < 0) {
            return ordinary.get();
        }
        Linux.advise(descriptor, 0, 0, Linux.ADVISE_RANDOM);
        return new LinuxTableFile(descriptor, size, ordinary);
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public void read(long offset, byte[] into, int length) {
        boolean small = length < NEAR_BYTES;
        if (small && read(offset, into, length, false)) {
            return;
        }
        if (!read(offset, into, length, true)) {
            try (OpenFile file = ordinary.get()) {
                file.read(offset, into, length);
            }
        } else if (small) {
            readAheadIfScanned(offset, offset + length);
        }
    }

    @Override
    public boolean readIfCached(long offset, byte[] into, int length) {
        return read(offset, into, length, false);
    }

    @Override
    public void prefetch(long offset, int length) {
        // A length of 0 would stand for the rest of the file.
        Linux.advise(descriptor, offset, Math.clamp(length, 1, PIECE_BYTES), Linux.ADVISE_WILL_NEED);
    }

    @Override
    public void write(long offset, byte[] bytes, int length) {
        throw new UnsupportedOperationException("a table is only read");
    }

    @Override
    public void flush() {
        throw new UnsupportedOperationException("a table is only read");
    }

    @Override
    public void truncate(long newSize) {
        throw new UnsupportedOperationException("a table is only read");
    }

    /** No read may be under way, or begin later. */
    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            Linux.close(descriptor);
        }
    }

    private boolean read(long offset, byte[] into, int length, boolean wait) {
        if (!Thread.currentThread().isVirtual()) {
            return readThrough(BUFFERS.get(), offset, into, length, wait);
        }
        MemorySegment buffer = Objects.requireNonNullElseGet(IDLE_BUFFERS.poll(), LinuxTableFile::newBuffer);
        try {
            return readThrough(buffer, offset, into, length, wait);
        } finally {
            IDLE_BUFFERS.add(buffer);
        }
    }

    private static MemorySegment newBuffer() {
        MemorySegment buffer = Arena.ofAuto().allocate(VECTOR_BYTES + PIECE_BYTES, Long.BYTES);
        buffer.set(JAVA_LONG, 0, buffer.address() + VECTOR_BYTES);
        return buffer;
    }

    private boolean readThrough(MemorySegment buffer, long offset, byte[] into, int length, boolean wait) {
        for (int done = 0; done < length; ) {
            buffer.set(JAVA_LONG, Long.BYTES, Math.min(PIECE_BYTES, length - done));
            int read = (int) Linux.read(descriptor, buffer, offset + done, wait);
            if (read <= 0) {
                return false;
            }
            MemorySegment.copy(buffer, JAVA_BYTE, VECTOR_BYTES, into, done, read);
            done += read;
        }
        return true;
    }

    private void readAheadIfScanned(long offset, long end) {
        for (int i = 0; i < REMEMBERED_READS; i++) {
            if (Math.abs(offset - fetchedEnds.get(i)) <= NEAR_BYTES) {
                fetchedEnds.set(i, end + PIECE_BYTES);
                prefetch(end, PIECE_BYTES);
                return;
            }
        }
        fetchedEnds.set(Math.floorMod(fetches.getAndIncrement(), REMEMBERED_READS), end);
    }
}
