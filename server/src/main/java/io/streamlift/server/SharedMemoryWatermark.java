package io.streamlift.server;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.security.auth.module.UnixSystem;
import io.streamlift.node.host.LocalWatermark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the note in a mapped file of a tmpfs, named after the data directory. The process holds a lock on it, so whoever
 * gets that lock knows that the writer has ended. It names the kernel's boot, in case something carries the file over a reboot.
 */
final class SharedMemoryWatermark implements LocalWatermark {
    private static final Logger LOG = LoggerFactory.getLogger(SharedMemoryWatermark.class);
    private static final Path KERNEL_BOOT = Path.of("/proc/sys/kernel/random/boot_id");

    private static final int OWNER = 0;
    private static final int POSITION = Long.BYTES;
    private static final int START = 2 * Long.BYTES;
    private static final int ATTEMPT = 3 * Long.BYTES;
    private static final int BYTES = 5 * Long.BYTES;

    private final Path path;
    private final FileChannel file;
    private final ByteBuffer note;
    private final String kernelBoot;

    private SharedMemoryWatermark(Path path, FileChannel file, String kernelBoot) throws IOException {
        this.path = path;
        this.file = file;
        this.kernelBoot = kernelBoot;
        if (file.size() < BYTES) {
            // A store to a page that a full tmpfs cannot supply would kill the process.
            file.write(ByteBuffer.allocate(BYTES - (int) file.size()), file.size());
        }
        note = file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
    }

    /** Gives {@link LocalWatermark#NONE} if the folder cannot be trusted with the note. */
    static LocalWatermark open(Path folder, Path dataDir) {
        try {
            if (!Files.getFileStore(folder).type().equals("tmpfs")) {
                throw new IOException(folder + " is not a tmpfs");
            }
            String kernelBoot = Files.readString(KERNEL_BOOT);
            Path path = folder.resolve("streamlift-node-"
                    + digest(dataDir.toAbsolutePath().normalize().toString()));
            FileChannel file = FileChannel.open(
                    path,
                    Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            try {
                if ((int) Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS) != new UnixSystem().getUid()) {
                    throw new IOException(path + " belongs to another user");
                }
                if (file.tryLock() == null) {
                    throw new IOException(path + " is in use");
                }
                return new SharedMemoryWatermark(path, file, kernelBoot);
            } catch (IOException | OverlappingFileLockException e) {
                file.close();
                throw e;
            }
        } catch (IOException | OverlappingFileLockException | UnsupportedOperationException e) {
            LOG.info(
                    "After a crash this node will need its peers to prove its disk, as after a reboot: {}",
                    e.toString());
            return LocalWatermark.NONE;
        }
    }

    @Override
    public synchronized boolean vouchesFor(UUID directory, int boot, long position) {
        return note.getLong(OWNER) == ownerOf(directory, boot) && position >= note.getLong(POSITION);
    }

    @Override
    public synchronized UUID attemptAt(String start, UUID fresh) {
        long key = digest(kernelBoot + start).getLeastSignificantBits();
        if (note.getLong(START) != key) {
            note.putLong(START, 0);
            note.putLong(ATTEMPT, fresh.getMostSignificantBits());
            note.putLong(ATTEMPT + Long.BYTES, fresh.getLeastSignificantBits());
            note.putLong(START, key);
        }
        return new UUID(note.getLong(ATTEMPT), note.getLong(ATTEMPT + Long.BYTES));
    }

    /** The process may die between the two stores. The note then names a boot that is no longer the last. */
    @Override
    public synchronized void begin(UUID directory, int boot, long position) {
        note.putLong(POSITION, position);
        note.putLong(OWNER, ownerOf(directory, boot));
        note.putLong(START, 0);
    }

    @Override
    public synchronized void advance(long position) {
        note.putLong(POSITION, Math.max(note.getLong(POSITION), position));
    }

    @Override
    public void discard() {
        try (file) {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.warn("Cannot delete {}: {}", path, e.toString());
        }
    }

    private long ownerOf(UUID directory, int boot) {
        UUID digest = digest(kernelBoot + directory + "/" + boot);
        return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
    }

    private static UUID digest(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
    }
}
