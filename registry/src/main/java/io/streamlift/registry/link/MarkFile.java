package io.streamlift.registry.link;

import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.file.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last command of the registry that a node or member knows to be committed, as evidence against a registry that lacks it.
 * The file is overwritten in place, within one sector, so a save costs one flush and needs no free space. Any thread may use it.
 */
public final class MarkFile {
    private static final Logger LOG = LoggerFactory.getLogger(MarkFile.class);

    /** The mark, padding, and a checksum. */
    private static final int BYTES = 64;

    private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

    private static final long HANGING_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Its thread ends when idle, and one save at most waits for it. */
    private final Executor writer = new ThreadPoolExecutor(
            0,
            1,
            2,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("registry-mark").daemon().factory());

    private final Path path;
    private RegistryMark latest;
    private RegistryMark saving;
    private CompletableFuture<Boolean> saved = CompletableFuture.completedFuture(true);
    private boolean queued;
    private volatile boolean failing;
    private volatile boolean writing;
    private volatile long writingSinceNanos;

    /** Reads the file, if there is one. */
    public MarkFile(Path path) {
        this.path = path;
        latest = Files.notExists(path) ? RegistryMark.NONE : read(path);
        saving = latest;
    }

    public synchronized RegistryMark latest() {
        return latest;
    }

    /** In memory only. */
    public synchronized void advanceTo(RegistryMark mark) {
        latest = latest.advancedTo(mark);
    }

    /** Completes with true once the latest mark has been flushed, or with false if that has failed. Calls that wait together share a flush. */
    public synchronized CompletableFuture<Boolean> save() {
        if (!queued && (failing || !latest.equals(saving))) {
            queued = true;
            saved = saved.thenApplyAsync(_ -> write(take()), writer);
        }
        return saved.copy();
    }

    /** Whether a save has been waiting for the disk for seconds. */
    public boolean isHanging() {
        return writing && System.nanoTime() - writingSinceNanos > HANGING_NANOS;
    }

    private synchronized RegistryMark take() {
        queued = false;
        saving = latest;
        return saving;
    }

    private boolean write(RegistryMark mark) {
        WireWriter out = new WireWriter();
        mark.write(out);
        byte[] bytes = Arrays.copyOf(out.toByteArray(), BYTES);
        Bytes.putInt(bytes, CHECKED_BYTES, Checksums.of(bytes, 0, CHECKED_BYTES));
        writingSinceNanos = System.nanoTime();
        writing = true;
        boolean isNew = Files.notExists(path);
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.wrap(bytes), 0);
            file.force(false);
            if (isNew) {
                try (FileChannel entries =
                        FileChannel.open(path.toAbsolutePath().getParent())) {
                    entries.force(true);
                }
            }
            failing = false;
        } catch (IOException e) {
            if (!failing) {
                LOG.warn("Cannot save the registry's position in {}: {}", path, e.toString());
            }
            failing = true;
        }
        writing = false;
        return !failing;
    }

    private static RegistryMark read(Path path) {
        try {
            byte[] bytes = Files.size(path) == BYTES ? Files.readAllBytes(path) : new byte[0];
            if (bytes.length != BYTES || Bytes.getInt(bytes, CHECKED_BYTES) != Checksums.of(bytes, 0, CHECKED_BYTES)) {
                throw new IOException("it fails its checksum");
            }
            return RegistryMark.read(new WireReader(bytes));
        } catch (IOException e) {
            LOG.warn("Ignoring {}, which cannot be read: {}", path, e.toString());
            return RegistryMark.NONE;
        }
    }
}
