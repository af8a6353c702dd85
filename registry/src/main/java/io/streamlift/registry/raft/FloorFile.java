package io.streamlift.registry.raft;

import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.Peer;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member's {@link Floor} in the machine's memory, which outlasts the process and is not part of any copy of its disk. It is
 * raised before a vote, an acknowledgement or a commit can be seen outside, so the next process need not ask every voter what it may
 * have forgotten. A reboot removes the file, and with it the proof. Any thread may use it.
 */
public final class FloorFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FloorFile.class);
    private static final int BYTES = 3 * Long.BYTES;
    private static final Set<PosixFilePermission> PRIVATE = PosixFilePermissions.fromString("rwx------");

    /** A member that serves writes several times a second. To lose the file costs only the proof. */
    private static final Duration ABANDONED_AFTER = Duration.ofDays(1);

    private final @Nullable Path directory;

    /** Not a channel, which the interrupt of any thread would close. */
    private @Nullable RandomAccessFile file;

    private Floor floor = Floor.NONE;

    private FloorFile(@Nullable Path directory) {
        this.directory = directory;
    }

    /** One that keeps nothing, as if the machine rebooted at every start. */
    public static FloorFile none() {
        return new FloorFile(null);
    }

    /** Uses a directory of this user's own under that one, which must be in memory. If it cannot, it keeps nothing. */
    public static FloorFile under(Path memory) {
        try {
            Path directory = privateDirectory(memory);
            removeAbandoned(directory);
            return new FloorFile(directory);
        } catch (IOException | UnsupportedOperationException e) {
            LOG.warn(
                    "cannot use {}, so after a restart this member must hear from every voter: {}",
                    memory,
                    e.toString());
            return none();
        }
    }

    /** The floor that an earlier process left for that id at that address. */
    public Optional<Floor> recall(UUID group, Peer peer) throws IOException {
        if (directory == null || !Files.exists(pathOf(directory, group, peer))) {
            return Optional.empty();
        }
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(pathOf(directory, group, peer)));
        return bytes.remaining() == BYTES
                ? Optional.of(new Floor(bytes.getLong(), new LogEnd(bytes.getLong(), bytes.getLong())))
                : Optional.empty();
    }

    /** Must come before the member takes part under that id. It fails only if a file is left that would go out of date. */
    public synchronized void open(UUID group, Peer peer, Floor start) throws IOException {
        close();
        if (directory == null) {
            return;
        }
        Path path = pathOf(directory, group, peer);
        try {
            floor = start.highest(recall(group, peer).orElse(Floor.NONE));
            file = new RandomAccessFile(path.toFile(), "rw");
            write(file);
        } catch (IOException e) {
            LOG.warn(
                    "cannot write {}, so after a restart this member must hear from every voter: {}",
                    path,
                    e.toString());
            close();
            Files.deleteIfExists(path);
        }
    }

    /** Does nothing unless it is open. If it throws, what was about to be told must not be. */
    synchronized void raise(long term, LogEnd log) {
        Floor before = floor;
        floor = floor.highest(new Floor(term, log));
        if (file != null && !floor.equals(before)) {
            try {
                write(file);
            } catch (IOException e) {
                floor = before;
                throw new UncheckedIOException(e);
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        RandomAccessFile open = file;
        file = null;
        if (open != null) {
            open.close();
        }
    }

    private void write(RandomAccessFile to) throws IOException {
        to.seek(0);
        to.write(ByteBuffer.allocate(BYTES)
                .putLong(floor.term())
                .putLong(floor.log().term())
                .putLong(floor.log().length())
                .array());
    }

    private static Path pathOf(Path directory, UUID group, Peer peer) {
        byte[] key = (group + " " + peer.id() + " " + peer.address()).getBytes(StandardCharsets.UTF_8);
        return directory.resolve(UUID.nameUUIDFromBytes(key) + ".floor");
    }

    /** Anyone may write to shared memory, and a floor that another user had lowered could lose records. */
    private static Path privateDirectory(Path memory) throws IOException {
        Path probe = Files.createTempFile(memory, "streamlift", null);
        var user = Files.getOwner(probe);
        Files.delete(probe);
        Path directory = memory.resolve("streamlift-registry-" + user.getName());
        try {
            return Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(PRIVATE));
        } catch (FileAlreadyExistsException e) {
            var found = Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
            if (!found.isDirectory() || !found.owner().equals(user) || !PRIVATE.equals(found.permissions())) {
                throw new IOException(directory + " is not this user's alone", e);
            }
            return directory;
        }
    }

    private static void removeAbandoned(Path directory) throws IOException {
        long oldestMillis = System.currentTimeMillis() - ABANDONED_AFTER.toMillis();
        try (Stream<Path> files = Files.list(directory)) {
            files.map(Path::toFile)
                    .filter(each -> each.lastModified() < oldestMillis)
                    .forEach(each -> {
                        var _ = each.delete();
                    });
        }
    }
}
