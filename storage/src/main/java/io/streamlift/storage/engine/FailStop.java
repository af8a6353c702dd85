package io.streamlift.storage.engine;

import io.streamlift.storage.DamagedException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops all of storage at its first failure. A failed flush is never retried: the kernel may have dropped the pages, and
 * would then call the second attempt a success.
 */
final class FailStop {
    private static final Logger LOG = LoggerFactory.getLogger(FailStop.class);
    private static final String MARKER = "damaged";
    private static final int MAX_REASON_BYTES = 4096;

    private final Volume volume;
    private final Consumer<Throwable> fatal;
    private final AtomicBoolean blown = new AtomicBoolean();
    private volatile boolean failed;

    FailStop(Volume volume, Consumer<Throwable> fatal) {
        this.volume = volume;
        this.fatal = fatal;
    }

    Executor guard(Executor executor) {
        return task -> executor.execute(() -> run(task));
    }

    /** Runs background work, unless storage has stopped. */
    void run(Runnable task) {
        if (blown.get()) {
            return;
        }
        try {
            task.run();
        } catch (RuntimeException e) {
            failed = true;
            if (stop()) {
                if (e instanceof DamagedException damage) {
                    mark(damage);
                }
                fatal.accept(e);
            }
        }
    }

    /** Lets no further task start, and says whether storage was still running. */
    boolean stop() {
        return blown.compareAndSet(false, true);
    }

    boolean isBlown() {
        return blown.get();
    }

    /** Whether any task has failed, even one that was still running when storage was stopped. Its work must not be resumed. */
    boolean hasFailed() {
        return failed;
    }

    /**
     * Throws the damage that an earlier run met, which this one might not come across until it has voted. What a start
     * finds is not recorded: the next finds it again if it is still there, and a missing file may only have been late.
     */
    void requireUnmarked() {
        if (volume.folder().list().contains(MARKER)) {
            String reason = new String(volume.folder().read(MARKER, MAX_REASON_BYTES), StandardCharsets.UTF_8);
            throw new DamagedException("the directory was found damaged earlier: " + reason);
        }
    }

    private void mark(DamagedException damage) {
        try {
            volume.folder().replace(MARKER, String.valueOf(damage.getMessage()).getBytes(StandardCharsets.UTF_8));
        } catch (UncheckedIOException e) {
            LOG.error("The damage could not be recorded on disk", e);
        }
    }
}
