package io.streamlift.storage.disk;

import io.streamlift.storage.NoRoomException;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.engine.EngineSettings;
import io.streamlift.storage.engine.StorageEngine;
import io.streamlift.storage.engine.Volume;
import io.streamlift.storage.engine.Workers;
import io.streamlift.storage.table.Zstd;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A node's storage in a directory, with the threads that serve it. */
public final class DiskStorage implements AutoCloseable {
    /** The name of a file in the data directory that is the server's, and that storage leaves alone. */
    public static final String REGISTRY_MEMBERS = "registry-members";

    /** The file in the data directory that has the tokens which the node knows to be revoked. Release 0.4.0 takes a file of that name for its own. */
    public static final String REVOKED_TOKENS = REGISTRY_MEMBERS + ".revoked";

    /** The file that holds what the node has yet to report to the audit trail. */
    public static final String AUDIT_NOTES = "audit-notes";

    /** The folder of the events that streams went on without after a vouch. Storage leaves it alone. */
    public static final String SAVED_COPIES = "saved-copies";

    private static final long MEASURE_EVERY_MILLIS = 2_000;

    /** Each flush costs 4 KiB and about 0.1 ms of processor, whatever it carries. See journal/waves-under-load.md. */
    private static final long FLUSH_SPACING_NANOS = 500_000;

    private final DiskVolume volume;
    private final Consumer<Throwable> fatal;
    private final List<ExecutorService> pools = new ArrayList<>();
    private final ThreadGroup ownThreads = new ThreadGroup("storage");
    private final StorageEngine engine;
    private final AtomicBoolean closed = new AtomicBoolean();

    DiskStorage(DiskVolume volume, EngineSettings settings, int readerThreads, Consumer<Throwable> fatal) {
        this(volume, UnaryOperator.identity(), settings, readerThreads, fatal);
    }

    DiskStorage(
            DiskVolume volume,
            UnaryOperator<Volume> wrapper,
            EngineSettings settings,
            int readerThreads,
            Consumer<Throwable> fatal) {
        this.volume = volume;
        this.fatal = fatal;
        Zstd.load();
        ScheduledThreadPoolExecutor timer =
                new ScheduledThreadPoolExecutor(1, threads("timer"), new ThreadPoolExecutor.DiscardPolicy());
        timer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        pools.add(timer);
        Executor journal = pool("journal", 1);
        Workers workers = new Workers(
                new Spacing(journal, FLUSH_SPACING_NANOS),
                journal,
                pool("preparer", 1),
                pool("sealer", 1),
                pool("flusher", 1),
                pool("merger", 2),
                pool("loader", Math.ceilDiv(readerThreads, 2)),
                pool("reader", readerThreads),
                pool("background", Math.ceilDiv(readerThreads, 2)),
                pool("witness", 1),
                (delayMillis, task) -> {
                    var _ = timer.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
                },
                new EvenWrites());
        engine = new StorageEngine(
                new WaitingVolume(wrapper.apply(volume), this::mayWaitForRoom),
                settings,
                workers,
                InstantSource.system(),
                new SecureRandom(),
                fatal);
        var _ = timer.scheduleWithFixedDelay(
                volume::measure, MEASURE_EVERY_MILLIS, MEASURE_EVERY_MILLIS, TimeUnit.MILLISECONDS);
    }

    /**
     * Locks the directory, creating it if need be. Damage does not show here, but when the node starts.
     *
     * @param memoryBytes roughly what the sealed store may take of the heap
     * @param readerThreads for reads that clients wait for; half as many load states, and half as many serve the background
     * @param fatal told of a failure after which storage does nothing more. It must end the process, and must not wait
     *     for {@link #close}, since it runs on one of storage's threads
     * @throws UncheckedIOException with a message for the operator, if the directory is in use, is not a node's, or
     *     cannot be written
     */
    public static DiskStorage open(Path directory, long memoryBytes, int readerThreads, Consumer<Throwable> fatal) {
        return open(directory, EngineSettings.standard(memoryBytes), readerThreads, UnaryOperator.identity(), fatal);
    }

    /** The same, with any settings, and with every access to the disk going through a wrapper that may slow it. */
    public static DiskStorage open(
            Path directory,
            EngineSettings settings,
            int readerThreads,
            UnaryOperator<Volume> wrapper,
            Consumer<Throwable> fatal) {
        try {
            return new DiskStorage(new DiskVolume(directory), wrapper, settings, readerThreads, fatal);
        } catch (FileSystemException e) {
            throw new UncheckedIOException("cannot use the data directory " + directory + ": " + e, e);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    public NodeStorage storage() {
        return engine;
    }

    /** As {@link StorageEngine#metrics}. */
    public Map<String, Long> metrics() {
        return engine.metrics();
    }

    /** Drops work that has not begun, flushes the seals that were applied, and unlocks the directory. */
    @Override
    public void close() {
        if (!closed.compareAndSet(false, true)) {
            return;
        }
        boolean healthy = engine.stop();
        pools.forEach(ExecutorService::close);
        try (volume;
                engine) {
            if (healthy) {
                engine.flush();
            }
        } catch (NoRoomException _) {
            // The journal has it all, so the next start only takes longer.
        } catch (IOException e) {
            throw new UncheckedIOException("cannot unlock the data directory", e);
        }
    }

    /** A start or a stop fails instead, and so does an event loop. */
    private boolean mayWaitForRoom() {
        return ownThreads.equals(Thread.currentThread().getThreadGroup()) && !engine.isStopped();
    }

    /** The queues are bounded by the shards, which limit what they have in flight. */
    private Executor pool(String name, int size) {
        ExecutorService pool = new ThreadPoolExecutor(
                size,
                size,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                threads(name),
                new ThreadPoolExecutor.DiscardPolicy());
        pools.add(pool);
        return pool;
    }

    private ThreadFactory threads(String name) {
        return Thread.ofPlatform()
                .group(ownThreads)
                .name("storage-" + name + "-", 0)
                .daemon()
                .uncaughtExceptionHandler((_, error) -> {
                    engine.stop();
                    fatal.accept(error);
                })
                .factory();
    }
}
