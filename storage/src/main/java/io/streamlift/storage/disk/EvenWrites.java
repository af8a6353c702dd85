package io.streamlift.storage.disk;

import io.streamlift.storage.task.WritePacer;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Gives all background writers one schedule. Each piece books a stretch of it, which is shorter the more urgent the writer is. So a writer
 * that falls behind speeds up smoothly, and one that must hurry does not wait at all.
 *
 * <p>It goes by a rate, and not by how long flushes take, since a cloud disk is quick until its allowance is spent and then stalls.
 * Nobody holds a lock while writing, so a writer that waits for room delays no other. See journal/even-writes.md.
 */
final class EvenWrites implements WritePacer {
    /** Of a disk that takes 125 MiB/s, this leaves most to the journal. */
    private static final double CALM_BYTES_PER_SECOND = 48 << 20;

    private final LongSupplier nanoTime;
    private final LongConsumer sleepNanos;
    private long freeAtNanos;

    EvenWrites() {
        this(System::nanoTime, LockSupport::parkNanos);
    }

    EvenWrites(LongSupplier nanoTime, LongConsumer sleepNanos) {
        this.nanoTime = nanoTime;
        this.sleepNanos = sleepNanos;
        freeAtNanos = nanoTime.getAsLong();
    }

    @Override
    public void awaitTurn(int bytes, double urgency) {
        if (urgency < 1) {
            long turnNanos = book((long) (1e9 * (1 - urgency) * bytes / CALM_BYTES_PER_SECOND));
            for (long left; (left = turnNanos - nanoTime.getAsLong()) > 0; ) {
                sleepNanos.accept(left);
            }
        }
    }

    private synchronized long book(long nanos) {
        long now = nanoTime.getAsLong();
        long turnNanos = freeAtNanos - now > 0 ? freeAtNanos : now;
        freeAtNanos = turnNanos + nanos;
        return turnNanos;
    }
}
