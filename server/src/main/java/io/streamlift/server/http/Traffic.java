package io.streamlift.server.http;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** What all HTTP connections share: their counts, and one bound on the bodies they hold. */
final class Traffic {
    private static final long MAX_HELD_BYTES = 64 << 20;

    final AtomicInteger connections = new AtomicInteger();
    final AtomicInteger tails = new AtomicInteger();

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
        stats.put("http_held_bytes", heldBytes.get());
        stats.put("http_requests_total", requests.sum());
        stats.put("http_server_errors_total", serverErrors.sum());
        return stats;
    }
}
