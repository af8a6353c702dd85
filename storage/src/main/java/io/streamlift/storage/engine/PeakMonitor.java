package io.streamlift.storage.engine;

import io.streamlift.storage.task.Scheduler;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Tells when the journal grows so fast that the disk's bandwidth matters more than the time of one flush, of a cold read or of a restart.
 * During such a <i>peak</i> storage writes each byte only twice: segments are allocated and not filled, the buffer is larger, and merges
 * wait. See journal/writing-less.md.
 *
 * <p>One second at the rate begins a peak, and several at under half of it end one, so a stall does not. An idle node has no timer running.
 */
final class PeakMonitor {
    private static final long SAMPLE_MILLIS = 1_000;
    private static final int CALM_SAMPLES = 5;

    private final long bytesPerSecond;
    private final LongSupplier journalEnd;
    private final BooleanSupplier hasRoom;
    private final Scheduler scheduler;
    private final Consumer<Boolean> changed;
    private final AtomicBoolean sampling = new AtomicBoolean();
    private volatile boolean peak;

    /** It belongs to the samples, of which there is one at a time. */
    private int calmSamples;

    /** {@code hasRoom} says whether the disk has room for what a peak leaves unspilled and unmerged. There is none without. */
    PeakMonitor(
            long bytesPerSecond,
            LongSupplier journalEnd,
            BooleanSupplier hasRoom,
            Scheduler scheduler,
            Consumer<Boolean> changed) {
        this.bytesPerSecond = bytesPerSecond;
        this.journalEnd = journalEnd;
        this.hasRoom = hasRoom;
        this.scheduler = scheduler;
        this.changed = changed;
    }

    boolean isPeak() {
        return peak;
    }

    /** Says that the journal is about to grow. Callable from any thread. */
    void watch() {
        if (!sampling.get() && sampling.compareAndSet(false, true)) {
            sampleFrom(journalEnd.getAsLong());
        }
    }

    private void sampleFrom(long start) {
        scheduler.schedule(SAMPLE_MILLIS, () -> {
            long end = journalEnd.getAsLong();
            judge(end - start);
            if (peak || end > start) {
                sampleFrom(end);
            } else {
                sampling.set(false);
            }
        });
    }

    private void judge(long bytes) {
        calmSamples = bytes < bytesPerSecond / 2 ? Math.min(calmSamples + 1, CALM_SAMPLES) : 0;
        boolean next = (peak ? calmSamples < CALM_SAMPLES : bytes >= bytesPerSecond) && hasRoom.getAsBoolean();
        if (next != peak) {
            peak = next;
            changed.accept(next);
        }
    }
}
