package io.streamlift.registry.raft;

import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.Peer;
import java.io.File;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member's {@link VoteWatermark} in the machine's memory, which outlasts the process and is not part of any copy of its disk. It is
 * raised before a vote, an acknowledgement or a commit can be seen outside, so the next process need not ask every voter what it may
 * have forgotten. A reboot removes the file, and with it the proof. Any thread may use it.
 *
 * <p>The file goes out of date if the member runs without it. So it has a number, the claim, which a member draws anew and tells to
 * every voter whenever it starts without proof. The claims of the others are kept here too.
 */
public final class VoteWatermarkFile implements AutoCloseable {
    /** What an earlier process has left. */
    public record Kept(VoteWatermark floor, long claim) {}

    private static final Logger LOG = LoggerFactory.getLogger(VoteWatermarkFile.class);
    private static final int BYTES = 4 * Long.BYTES;
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final Path KERNEL_BOOT = Path.of("/proc/sys/kernel/random/boot_id");
    private static final Set<PosixFilePermission> PRIVATE = PosixFilePermissions.fromString("rwx------");

    /** A member that serves writes several times a second. To lose the file costs only the proof. */
    private static final Duration ABANDONED_AFTER = Duration.ofDays(1);

    private final @Nullable Path directory;

    /** Part of every file's name, in case something carries the files over a reboot. */
    private final String kernelBoot;

    /** By the names of their files. */
    private final Map<String, Long> claims = new HashMap<>();

    /** Not a channel, which the interrupt of any thread would close. */
    private @Nullable RandomAccessFile file;

    private VoteWatermark floor = VoteWatermark.NONE;
    private long claim;

    private VoteWatermarkFile(@Nullable Path directory, String kernelBoot) {
        this.kernelBoot = kernelBoot;
        this.directory = directory;
    }

    /** One that keeps nothing, as if the machine rebooted at every start. */
    public static VoteWatermarkFile none() {
        return new VoteWatermarkFile(null, "");
    }

    /** Uses {@code /dev/shm}, unless that is on a disk, where it could be put back together with the member's directory. */
    public static VoteWatermarkFile inSharedMemory() {
        try {
            if (!Files.getFileStore(SHARED_MEMORY).type().equals("tmpfs")) {
                throw new IOException("it is not a tmpfs");
            }
            return under(SHARED_MEMORY, Files.readString(KERNEL_BOOT));
        } catch (IOException e) {
            return without(SHARED_MEMORY, e);
        }
    }

    /** Uses a directory of this user's own under that one, which must be in memory. If it cannot, it keeps nothing. */
    public static VoteWatermarkFile under(Path memory, String kernelBoot) {
        try {
            Path directory = privateDirectory(memory);
            removeAbandoned(directory);
            return new VoteWatermarkFile(directory, kernelBoot);
        } catch (IOException | UnsupportedOperationException e) {
            return without(memory, e);
        }
    }

    private static VoteWatermarkFile without(Path memory, Exception cause) {
        LOG.warn(
                "cannot use {}, so after a restart this member must hear from every voter: {}",
                memory,
                cause.toString());
        return none();
    }

    /** The floor that an earlier process left for that id at that address. */
    public Optional<Kept> recall(UUID group, Peer peer) throws IOException {
        if (directory == null || Files.notExists(pathOf(directory, group, peer))) {
            return Optional.empty();
        }
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(pathOf(directory, group, peer)));
        return bytes.remaining() == BYTES
                ? Optional.of(new Kept(
                        new VoteWatermark(bytes.getLong(), new LogEnd(bytes.getLong(), bytes.getLong())),
                        bytes.getLong()))
                : Optional.empty();
    }

    /** The last claim of that peer that the member of that name has heard, or 0. */
    public synchronized long claimOf(UUID group, String hearer, Peer peer) throws IOException {
        String name = claimName(group, hearer, peer);
        if (claims.containsKey(name) || directory == null || Files.notExists(directory.resolve(name))) {
            return claims.getOrDefault(name, 0L);
        }
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(directory.resolve(name)));
        return bytes.remaining() == Long.BYTES ? bytes.getLong() : 0;
    }

    /** It fails only if a file is left with an earlier claim. */
    public synchronized void noteClaim(UUID group, String hearer, Peer peer, long heard) throws IOException {
        String name = claimName(group, hearer, peer);
        claims.put(name, heard);
        if (directory != null) {
            try (RandomAccessFile note =
                    new RandomAccessFile(directory.resolve(name).toFile(), "rw")) {
                note.write(ByteBuffer.allocate(Long.BYTES).putLong(heard).array());
            } catch (IOException e) {
                Files.deleteIfExists(directory.resolve(name));
            }
        }
    }

    /** Must come before the member takes part under that id. It fails only if a file is left that would go out of date. */
    public synchronized void open(UUID group, Peer peer, VoteWatermark start, long withClaim) throws IOException {
        close();
        claim = withClaim;
        if (directory == null) {
            return;
        }
        Path path = pathOf(directory, group, peer);
        try {
            floor = start.highest(recall(group, peer).map(Kept::floor).orElse(VoteWatermark.NONE));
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
        VoteWatermark before = floor;
        floor = floor.highest(new VoteWatermark(term, log));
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
                .putLong(claim)
                .array());
    }

    private Path pathOf(Path parent, UUID group, Peer peer) {
        return parent.resolve(nameOf(group, peer.id() + " " + peer.address()) + ".floor");
    }

    private String claimName(UUID group, String hearer, Peer peer) {
        return nameOf(group, hearer + " " + peer.id() + " " + peer.address()) + ".claim";
    }

    private String nameOf(UUID group, String key) {
        return group + "." + UUID.nameUUIDFromBytes((kernelBoot + " " + key).getBytes(StandardCharsets.UTF_8));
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

    /** Claims are written seldom, so they stay while any file of their registry is in use. */
    private static void removeAbandoned(Path directory) throws IOException {
        long oldestMillis = System.currentTimeMillis() - ABANDONED_AFTER.toMillis();
        List<File> files;
        try (Stream<Path> paths = Files.list(directory)) {
            files = paths.map(Path::toFile).toList();
        }
        Set<String> inUse = files.stream()
                .filter(each -> each.lastModified() >= oldestMillis)
                .map(VoteWatermarkFile::groupOf)
                .collect(Collectors.toSet());
        for (File each : files) {
            if (each.getName().endsWith(".claim")
                    ? !inUse.contains(groupOf(each))
                    : each.lastModified() < oldestMillis) {
                var _ = each.delete();
            }
        }
    }

    private static String groupOf(File file) {
        return file.getName().split("\\.", 2)[0];
    }
}
