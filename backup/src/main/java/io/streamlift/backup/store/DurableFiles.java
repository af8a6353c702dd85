package io.streamlift.backup.store;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;

/** Makes files and directories that outlast a power cut. */
public final class DurableFiles {
    /** Writes what a file is to hold. */
    public interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    private static final int BUFFER_BYTES = 256 << 10;

    /** As many as Linux follows. */
    private static final int MAX_LINKS = 40;

    /** So much of a file's name, at four bytes a character, leaves room for the draft's ending in a name of 255 bytes. */
    private static final int MAX_DRAFT_CHARACTERS = 60;

    private DurableFiles() {}

    /** The file gets its name only once all of it is on the disk. Until then it is a draft beside it. */
    public static void write(Path file, Content content) throws IOException {
        write(file, content, true);
    }

    /** The same, but it takes the place of nothing, not even of what has appeared meanwhile. A symbolic link is written through. */
    public static void create(Path file, Content content) throws IOException {
        Path target = file;
        for (int links = 0; links < MAX_LINKS && Files.isSymbolicLink(target); links++) {
            target = target.resolveSibling(Files.readSymbolicLink(target));
        }
        requireAbsent(target);
        write(target, content, false);
    }

    private static void requireAbsent(Path file) throws IOException {
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            throw new FileAlreadyExistsException(file.toString());
        }
    }

    private static void write(Path file, Content content, boolean mayReplace) throws IOException {
        int[] name = file.getFileName()
                .toString()
                .codePoints()
                .limit(MAX_DRAFT_CHARACTERS)
                .toArray();
        Path draft = file.resolveSibling(new String(name, 0, name.length) + "."
                + UUID.randomUUID().toString().substring(0, 8) + ".draft");
        if (!mayReplace) {
            // An export may be large, and no later run knows the name of its draft.
            draft.toFile().deleteOnExit();
        }
        try {
            try (FileChannel channel =
                    FileChannel.open(draft, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
                OutputStream out = new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
                content.writeTo(out);
                out.flush();
                channel.force(true);
            }
            if (!mayReplace) {
                requireAbsent(file);
            }
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            try {
                flushParentOf(file);
            } catch (IOException e) {
                if (!mayReplace) {
                    // It would stand in the way of the next attempt.
                    Files.delete(file);
                }
                throw e;
            }
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(parentOf(directory));
            Files.createDirectories(directory);
            flushParentOf(directory);
        }
    }

    /** Some network file systems have no such flush, and say so with EINVAL. As PostgreSQL does, this takes that for success. */
    static void flushParentOf(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(parentOf(path), StandardOpenOption.READ)) {
            channel.force(true);
        } catch (IOException e) {
            if (!"Invalid argument".equals(e.getMessage())) {
                throw new IOException("the flush of the directory " + parentOf(path) + " failed: " + e, e);
            }
        }
    }

    private static Path parentOf(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }
}
