package io.streamlift.server.http;

import io.streamlift.gateway.CutOff;
import io.streamlift.gateway.sharing.SharedTails;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.registry.wire.Descriptors;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** What all HTTP connections share: their budgets and their counts. */
final class Traffic {
    final Budget connections;

    /** Request bodies and unsent answers, other than the events of tails. */
    final Budget memory;

    /** The tails of all {@link TailSet}s, by {@link TailSet#charge}, and the {@link SseWorker}s. */
    final Budget tailsInSets;

    /** By id. Each has a connection, which bounds them. */
    final Map<String, TailSet> tailSets = new ConcurrentHashMap<>();

    /** Likewise. */
    final Map<String, SseWorker> feedWorkers = new ConcurrentHashMap<>();

    final CutOff cutOff = new CutOff();
    final SharedTails sharedTails;
    final AtomicInteger tails = new AtomicInteger();
    final AtomicInteger reads = new AtomicInteger();

    private final LongAdder requests = new LongAdder();
    private final LongAdder serverErrors = new LongAdder();

    Traffic(TailMemory tailMemory, HeapPlan heap) {
        connections = heap.httpConnections(Descriptors.forHttpPort());
        memory = heap.bodyBytes();
        tailsInSets = heap.tailsInSets();
        sharedTails = new SharedTails(tailMemory);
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
