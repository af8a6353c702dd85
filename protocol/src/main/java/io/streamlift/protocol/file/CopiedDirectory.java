package io.streamlift.protocol.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Makes a data directory durable that has just been copied or moved here. Programs such as {@code mv} and {@code rsync} flush nothing, so a
 * power cut would take the files from under a server that has started on them.
 *
 * <p>Flushing thousands of files at every start would be slow. So the directory's lock file holds its own inode and time of birth once that
 * has been done, and no copy of it has the same.
 */
public final class CopiedDirectory {
    private final FileChannel lock;

    /** Null once the lock file has it. */
    private final AtomicReference<@Nullable ByteBuffer> stamp;

    private CopiedDirectory(FileChannel lock, @Nullable ByteBuffer stamp) {
        this.lock = lock;
        this.stamp = new AtomicReference<>(stamp);
    }

    /** Spares the next start the flushes. It comes with the server's first write, since a directory that is refused must stay as it is. */
    public void noteInUse() {
        ByteBuffer unwritten = stamp.get() == null ? null : stamp.getAndSet(null);
        try {
            if (unwritten != null) {
                lock.write(unwritten, 0);
            }
        } catch (IOException full) {
            // The next start flushes again.
        }
    }

    /**
     * Flushes the directory, unless an earlier start has done so in this place.
     *
     * @param lock the readable channel that holds the lock on that file. Closing any other to the same file would drop the lock
     */
    public static CopiedDirectory flushIfNew(Path directory, String lockName, FileChannel lock) throws IOException {
        Path lockFile = directory.resolve(lockName);
        BasicFileAttributes own = Files.readAttributes(lockFile, BasicFileAttributes.class);
        ByteBuffer stamp = UTF_8.encode(own.fileKey() + " " + own.creationTime() + "\n");
        ByteBuffer found = ByteBuffer.allocate(stamp.remaining());
        lock.read(found, 0);
        if (!found.hasRemaining() && found.rewind().equals(stamp)) {
            return new CopiedDirectory(lock, null);
        }
        Files.walkFileTree(directory, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (attributes.isRegularFile() && !file.equals(lockFile) && Files.isReadable(file)) {
                    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ)) {
                        channel.force(true);
                    }
                }
                return FileVisitResult.CONTINUE;
            }

            // A volume's lost+found belongs to root.
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                if (failure instanceof AccessDeniedException) {
                    return FileVisitResult.CONTINUE;
                }
                throw failure;
            }

            @Override
            public FileVisitResult postVisitDirectory(Path folder, IOException failure) throws IOException {
                DurableFiles.flushDirectory(folder);
                return super.postVisitDirectory(folder, failure);
            }
        });
        if (directory.getParent() != null && Files.isReadable(directory.getParent())) {
            DurableFiles.flushParentOf(directory);
        }
        return new CopiedDirectory(lock, stamp);
    }
}
