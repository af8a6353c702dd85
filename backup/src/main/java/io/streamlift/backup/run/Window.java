package io.streamlift.backup.run;

import io.streamlift.protocol.Limits;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Bounds the bytes of events that are in flight to what the link carries in about a second, so that no request runs out of time behind
 * the others. It grows while it is full and answers are quick, and shrinks when one is slow. One request is always let through.
 */
final class Window {
    private static final long MIN_BYTES = Limits.PAGE_BYTES;
    private static final long TARGET_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Only the first waiter looks for room, so small requests cannot starve a large one. */
    private final ReentrantLock queue = new ReentrantLock(true);

    private final long maxBytes;
    private long limitBytes = MIN_BYTES;
    private long inFlightBytes;
    private long slowAnswers;

    Window(long maxBytes) {
        this.maxBytes = Math.max(MIN_BYTES, maxBytes);
    }

    /** Waits for room, and returns how much is then in flight. */
    long enter(int bytes) {
        queue.lock();
        try {
            return awaitRoom(bytes);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the transfer was interrupted");
        } finally {
            queue.unlock();
        }
    }

    /** Learns from a request of that size, which entered with so much in flight. */
    synchronized void answered(int bytes, long inFlightThen, long tookNanos) {
        if (tookNanos > TARGET_NANOS) {
            slowAnswers++;
            limitBytes = Math.clamp(inFlightThen * TARGET_NANOS / tookNanos, MIN_BYTES, limitBytes);
        } else if (2 * tookNanos < TARGET_NANOS && 2 * inFlightThen >= limitBytes) {
            limitBytes = Math.min(maxBytes, limitBytes + bytes / 2);
        }
    }

    synchronized void leave(int bytes) {
        inFlightBytes -= bytes;
        notifyAll();
    }

    synchronized long slowAnswers() {
        return slowAnswers;
    }

    private synchronized long awaitRoom(int bytes) throws InterruptedException {
        while (inFlightBytes > 0 && inFlightBytes + bytes > limitBytes) {
            wait();
        }
        inFlightBytes += bytes;
        return inFlightBytes;
    }
}
