package io.streamlift.server.http;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** What all HTTP connections share: their counts, and the bounds on what they hold. */
final class Traffic {
    private static final long MAX_HELD_BYTES = 64 << 20;

    /** Apart from the bodies' bound, so that tails that are catching up do not get appends refused. */
    private static final long MAX_TAIL_BYTES = 64 << 20;

    /** An answer or a tail's backlog of this size is let through, whatever the others hold. */
    private static final int ALLOWANCE_BYTES = 32 << 10;

    final AtomicInteger connections = new AtomicInteger();
    final AtomicInteger tails = new AtomicInteger();
    final AtomicInteger reads = new AtomicInteger();

    private final AtomicLong tailBytes = new AtomicLong();
    private final AtomicLong heldBytes = new AtomicLong();
    private final LongAdder requests = new LongAdder();
    private final LongAdder serverErrors = new LongAdder();

    void hold(long bytes) {
        heldBytes.addAndGet(bytes);
    }

    void release(long bytes) {
        heldBytes.addAndGet(-bytes);
    }

    boolean isFull() {
        return heldBytes.get() > MAX_HELD_BYTES;
    }

    boolean hasRoomForAnswer(long bytes) {
        return bytes <= ALLOWANCE_BYTES || !isFull();
    }

    boolean hasRoomForTail(long backlogBytes) {
        return backlogBytes <= ALLOWANCE_BYTES || tailBytes.get() <= MAX_TAIL_BYTES;
    }

    /** Counts events that have come for a tail, or with a negative number, that its socket has taken. */
    void addToTails(long bytes) {
        tailBytes.addAndGet(bytes);
    }

    void answered(int status) {
        requests.increment();
        if (status >= 500) {
            serverErrors.increment();
        }
    }

    Map<String, Long> figures() {
        Map<String, Long> stats = new HashMap<>();
        stats.put("http_connections", connections.longValue());
        stats.put("http_tails", tails.longValue());
        stats.put("http_held_bytes", heldBytes.get() + tailBytes.get());
        stats.put("http_requests_total", requests.sum());
        stats.put("http_server_errors_total", serverErrors.sum());
        return stats;
    }
}
