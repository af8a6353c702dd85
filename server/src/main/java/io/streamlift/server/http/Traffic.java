package io.streamlift.server.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.streamlift.gateway.CutOff;
import io.streamlift.gateway.sharing.SharedTails;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.registry.wire.Descriptors;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** What all HTTP connections share: their budgets and their counts. */
final class Traffic {
    final Budget connections;

    /** Request bodies and unsent answers, other than the events of tails. */
    final Budget memory;

    /** The tails of all {@link TailSet}s, by the heap that each takes, and the {@link SseWorker}s. */
    final Budget tailsInSets;

    /** By id. Each has a connection, which bounds them. */
    final Map<String, TailSet> tailSets = new ConcurrentHashMap<>();

    /** Likewise. */
    final Map<String, SseWorker> feedWorkers = new ConcurrentHashMap<>();

    /** Its threads end when they are idle. Its queue is bounded by the connections, each of which has one request in it at most. */
    final Executor largeJson = newLargeJsonThreads();

    final CutOff cutOff = new CutOff();
    final SharedTails sharedTails;
    final AtomicInteger tails = new AtomicInteger();
    final AtomicInteger reads = new AtomicInteger();

    /** It is set before the node serves. */
    volatile Forwarding forwarding = Forwarding.NONE;

    private final LongAdder requests = new LongAdder();
    private final LongAdder serverErrors = new LongAdder();

    Traffic(TailMemory tailMemory, HeapPlan heap) {
        connections = heap.httpConnections(Descriptors.forHttpPort());
        memory = heap.bodyBytes();
        tailsInSets = heap.tailsInSets();
        sharedTails = new SharedTails(tailMemory);
    }

    /** How many threads do each kind of the API's work. */
    static int threadCount() {
        return Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
    }

    private static Executor newLargeJsonThreads() {
        var threads = new ThreadPoolExecutor(
                threadCount(),
                threadCount(),
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("http-large", true));
        threads.allowCoreThreadTimeOut(true);
        return threads;
    }

    void refuseIfCutOff() {
        if (cutOff.holds()) {
            throw ApiException.cutOff();
        }
    }

    void answered(boolean serverError) {
        requests.increment();
        if (serverError) {
            serverErrors.increment();
        }
    }

    Map<String, Long> figures() {
        Map<String, Long> stats = new HashMap<>();
        stats.put("http_connections", connections.used());
        stats.put("http_tails", tails.longValue());
        stats.put("http_subscriptions", (long) sharedTails.subscriptions());
        stats.put("http_held_bytes", memory.used() + sharedTails.heldBytes());
        stats.put("http_requests_total", requests.sum());
        stats.put("http_server_errors_total", serverErrors.sum());
        return stats;
    }
}
