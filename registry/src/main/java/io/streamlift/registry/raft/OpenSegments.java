package io.streamlift.registry.raft;

import io.streamlift.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The part of the Raft log that Ratis was writing when it stopped. At its next start Ratis counts whatever it can read
 * there as flushed, though it may be only in the page cache.
 */
final class OpenSegments {
    private static final String PREFIX = "log_inprogress_";
    private static final int MAX_READS = 4;

    interface Read {
        byte[] run() throws IOException;
    }

    private OpenSegments() {}

    /**
     * Replaces each by a flushed copy, before Ratis starts. A flush alone is not enough: after one has failed, the kernel
     * may keep the pages and never write them.
     */
    static void makeDurable(Path current) throws IOException {
        if (Files.notExists(current)) {
            return;
        }
        try (Stream<Path> files = Files.list(current)) {
            for (Path file : files.toList()) {
                if (file.getFileName().toString().startsWith(PREFIX)) {
                    // Through memory, since a file system may copy a file by sharing its blocks on the disk.
                    DurableFiles.replace(file, readAgreeing(() -> Files.readAllBytes(file)));
                }
            }
        }
        DurableFiles.flushParentOf(current.resolve(PREFIX));
    }

    /** The copy takes the place of the file, so one wrong read must not get into it. */
    static byte[] readAgreeing(Read read) throws IOException {
        byte[] previous = read.run();
        for (int reads = 1; reads < MAX_READS; reads++) {
            byte[] bytes = read.run();
            if (Arrays.equals(bytes, previous)) {
                return bytes;
            }
            previous = bytes;
        }
        throw new IOException("the open segment of the Raft log reads differently each time");
    }
}
