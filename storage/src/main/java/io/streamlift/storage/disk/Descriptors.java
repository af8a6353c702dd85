package io.streamlift.storage.disk;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits out a shortage of file descriptors. Unlike a failed write or flush, an open that fails for it puts nothing in doubt. */
final class Descriptors {
    private static final Logger LOG = LoggerFactory.getLogger(Descriptors.class);
    private static final Path ALWAYS_THERE = Path.of("/dev/null");
    private static final long RETRY_MILLIS = 10;
    private static final long ATTEMPTS_PER_WARNING = 1_000;

    private Descriptors() {}

    /** Runs an operation that opens something and changes nothing else, as often as it takes to get a descriptor. */
    static <T> T awaiting(DiskFolder.Operation<T> open) throws IOException {
        for (long attempt = 0; ; attempt++) {
            try {
                return open.run();
            } catch (FileSystemException e) {
                if (!isShortage(e)) {
                    throw e;
                }
                if (attempt % ATTEMPTS_PER_WARNING == 0) {
                    LOG.warn("Storage is waiting for a file descriptor: {}", e.getMessage());
                }
                pause();
            }
        }
    }

    /** Java gives only the C library's words for an error. Those may be translated, so another open is tried for comparison. */
    private static boolean isShortage(FileSystemException failure) {
        if (String.valueOf(failure.getReason()).startsWith("Too many open files")) {
            return true;
        }
        try {
            FileChannel.open(ALWAYS_THERE).close();
            return false;
        } catch (IOException e) {
            return failure.getReason() != null
                    && e instanceof FileSystemException other
                    && Objects.equals(other.getReason(), failure.getReason());
        }
    }

    private static void pause() throws InterruptedIOException {
        try {
            Thread.sleep(RETRY_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for a file descriptor");
        }
    }
}
