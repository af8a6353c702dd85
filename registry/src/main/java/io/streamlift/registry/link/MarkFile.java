package io.streamlift.registry.link;

import io.streamlift.protocol.file.DurableFiles;
import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.file.Checksums;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
 *
 * <p>Nobody else may have seen that command, so a file that cannot be read stops the start. It holds the mark twice, so that one flipped
 * bit does not do that, and it gets its name only once it is whole.
 */
public final class MarkFile {
    private static final Logger LOG = LoggerFactory.getLogger(MarkFile.class);

    /** One copy: the mark, padding, and a checksum. */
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
    private volatile boolean nameIsDurable;
    private volatile boolean failing;
    private volatile boolean writing;
    private volatile long writingSinceNanos;

    /** Reads the file, if there is one. Throws an {@link UncheckedIOException}, with a sentence for the operator, if it cannot. */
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
        byte[] bytes = Arrays.copyOf(out.toByteArray(), 2 * BYTES);
        Bytes.putInt(bytes, CHECKED_BYTES, Checksums.of(bytes, 0, CHECKED_BYTES));
        System.arraycopy(bytes, 0, bytes, BYTES, BYTES);
        writingSinceNanos = System.nanoTime();
        writing = true;
        try {
            DurableFiles.overwrite(path, bytes);
            if (!nameIsDurable) {
                DurableFiles.flushParentOf(path);
                nameIsDurable = true;
            }
            failing = false;
        } catch (IOException e) {
            if (!failing) {
                LOG.warn("Cannot save the registry's position in {}: {}", path, e.toString());
            }
            failing = true;
            nameIsDurable = false;
        }
        writing = false;
        return !failing;
    }

    /** The first release wrote one copy. */
    private static RegistryMark read(Path path) {
        try (InputStream in = Files.newInputStream(path)) {
            for (int copy = 0; copy < 2; copy++) {
                byte[] bytes = in.readNBytes(BYTES);
                if (bytes.length == BYTES
                        && Bytes.getInt(bytes, CHECKED_BYTES) == Checksums.of(bytes, 0, CHECKED_BYTES)) {
                    return RegistryMark.read(new WireReader(bytes));
                }
            }
            throw new IOException("it fails its checksum");
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot read " + path + " (" + e.getMessage()
                            + "), which may be the only evidence against an old copy of"
                            + " the registry. If no member of the registry has been started on an old copy, delete that file and start again",
                    e);
        }
    }
}
