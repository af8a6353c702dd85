package io.streamlift.storage.disk;

import static io.streamlift.storage.disk.DiskFolder.attempt;
import static io.streamlift.storage.disk.DiskFolder.change;

import io.streamlift.storage.file.OpenFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Goes through the page cache; direct I/O measured no better (journal/journal-format.md). */
final class ChannelFile implements OpenFile {
    /** A disk with a cache of its own may keep what is written back until anybody flushes. So no more than this is left to it. */
    private static final int MAX_UNFLUSHED_BYTES = 4 << 20;

    private final Path path;
    private final FileChannel channel;
    private final Runnable afterFlush;

    /** A second descriptor, for writing back, since the JDK hides its own. Negative if there is none. */
    private int descriptor = -1;

    private boolean canWriteBack;
    private long unflushedBytes;

    ChannelFile(Path path, FileChannel channel, Runnable afterFlush) {
        this.path = path;
        this.channel = channel;
        this.afterFlush = afterFlush;
    }

    @Override
    public long size() {
        return attempt("measure", path, channel::size);
    }

    @Override
    public void read(long offset, byte[] into, int length) {
        attempt("read", path, () -> {
            ByteBuffer buffer = ByteBuffer.wrap(into, 0, length);
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, offset + buffer.position()) < 0) {
                    throw new IOException("the file ends early");
                }
            }
            return buffer;
        });
    }

    @Override
    public void write(long offset, byte[] bytes, int length) {
        unflushedBytes += length;
        change("write", path, () -> {
            ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, length);
            while (buffer.hasRemaining()) {
                channel.write(buffer, offset + buffer.position());
            }
            return buffer;
        });
    }

    @Override
    public boolean allocate(long size) {
        return Linux.IS_PRESENT && Linux.allocate(path, size) == 0;
    }

    @Override
    public void flush() {
        attempt("flush", path, () -> {
            channel.force(false);
            return channel;
        });
        unflushedBytes = 0;
        afterFlush.run();
    }

    /** It costs a little over half of what a flush does. A failure is as final as that of a flush. */
    @Override
    public void writeBack() {
        if (Linux.IS_PRESENT && descriptor < 0) {
            descriptor = Linux.openToRead(path);
            canWriteBack = descriptor >= 0 && Linux.writeBack(descriptor, 0) == 0;
        }
        if (!canWriteBack || unflushedBytes >= MAX_UNFLUSHED_BYTES) {
            flush();
        } else if (Linux.writeBack(descriptor, Linux.AWAIT_EARLIER_THEN_WRITE) == 0) {
            afterFlush.run();
        } else {
            // This nearly always fails too, and has words for it.
            flush();
            throw new UncheckedIOException(new IOException("cannot write back " + path));
        }
    }

    @Override
    public void truncate(long size) {
        change("shorten", path, () -> channel.truncate(size));
    }

    @Override
    public void close() {
        if (descriptor >= 0) {
            Linux.close(descriptor);
            descriptor = -1;
        }
        attempt("close", path, () -> {
            channel.close();
            return channel;
        });
    }
}
