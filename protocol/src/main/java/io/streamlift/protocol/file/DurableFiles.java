package io.streamlift.protocol.file;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;

/** Makes files and directories that outlast a power cut. A write that fails, as on a full disk, leaves the file as it was. */
public final class DurableFiles {
    /** Writes what a file is to hold. */
    public interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    /** What a small file is to hold. A secret is its owner's alone from the moment it exists. */
    public record Text(Path file, String text, boolean isSecret) {}

    /** A disk writes so much either whole or not at all. */
    public static final int SECTOR_BYTES = 512;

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

    /** As {@link #write}, for a file that has one writer. Its draft always has the same name, so crashes leave no more than one. */
    public static void replace(Path file, byte[] bytes) throws IOException {
        try {
            fillSoleDraft(file, bytes, false);
            publishSoleDraft(file);
        } finally {
            Files.deleteIfExists(soleDraftOf(file));
        }
    }

    public static void replace(Path file, String text) throws IOException {
        replace(file, text.getBytes(UTF_8));
    }

    /** For files that belong together, such as a key and its certificate. None is replaced until all are on the disk. */
    public static void replace(Text... texts) throws IOException {
        try {
            for (Text each : texts) {
                fillSoleDraft(each.file(), each.text().getBytes(UTF_8), each.isSecret());
            }
            for (Text each : texts) {
                publishSoleDraft(each.file());
            }
        } finally {
            for (Text each : texts) {
                Files.deleteIfExists(soleDraftOf(each.file()));
            }
        }
    }

    /**
     * As {@link #replace}, for a record of a fixed size that changes often. If it fits a sector it is written in place, which costs
     * one flush and needs no free space.
     */
    public static void overwrite(Path file, byte[] bytes) throws IOException {
        if (bytes.length > SECTOR_BYTES || Files.notExists(file) || Files.size(file) > bytes.length) {
            replace(file, bytes);
            return;
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            Channels.newOutputStream(channel).write(bytes);
            channel.force(false);
        }
    }

    /** Hidden, so that nothing that lists the directory takes it for one of its own. */
    private static Path soleDraftOf(Path file) {
        return file.resolveSibling("." + shortNameOf(file) + ".draft");
    }

    private static void fillSoleDraft(Path file, byte[] bytes, boolean isSecret) throws IOException {
        Path draft = soleDraftOf(file);
        Files.deleteIfExists(draft);
        if (isSecret) {
            fill(
                    draft,
                    out -> out.write(bytes),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        } else {
            fill(draft, out -> out.write(bytes));
        }
    }

    private static void publishSoleDraft(Path file) throws IOException {
        Files.move(soleDraftOf(file), file, StandardCopyOption.ATOMIC_MOVE);
        flushParentOf(file);
    }

    private static void fill(Path draft, Content content, FileAttribute<?>... attributes) throws IOException {
        try (FileChannel channel =
                FileChannel.open(draft, Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE), attributes)) {
            OutputStream out = new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
            content.writeTo(out);
            out.flush();
            channel.force(true);
        }
    }

    private static String shortNameOf(Path file) {
        int[] name = file.getFileName()
                .toString()
                .codePoints()
                .limit(MAX_DRAFT_CHARACTERS)
                .toArray();
        return new String(name, 0, name.length);
    }

    private static void requireAbsent(Path file) throws IOException {
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            throw new FileAlreadyExistsException(file.toString());
        }
    }

    private static void write(Path file, Content content, boolean mayReplace) throws IOException {
        Path draft = file.resolveSibling(
                shortNameOf(file) + "." + UUID.randomUUID().toString().substring(0, 8) + ".draft");
        if (!mayReplace) {
            // An export may be large, and no later run knows the name of its draft.
            draft.toFile().deleteOnExit();
        }
        try {
            fill(draft, content);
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

    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(parentOf(directory));
            Files.createDirectories(directory);
            flushParentOf(directory);
        }
    }

    public static void flushParentOf(Path path) throws IOException {
        flushDirectory(parentOf(path));
    }

    /** Some network file systems have no such flush, and say so with EINVAL. As PostgreSQL does, this takes that for success. */
    static void flushDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        } catch (IOException e) {
            if (!"Invalid argument".equals(e.getMessage())) {
                throw new IOException("the flush of the directory " + directory + " failed: " + e, e);
            }
        }
    }

    private static Path parentOf(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }
}
