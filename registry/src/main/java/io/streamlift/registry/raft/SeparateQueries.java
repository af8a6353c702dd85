package io.streamlift.registry.raft;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs the queries that must not share a queue with the rest. A scan takes thousands of times as long as a lookup, and a
 * node's question for the tokens, which brings revocations, must wait behind nothing that the revoked can send.
 */
final class SeparateQueries implements AutoCloseable {
    private static final int QUEUED_SCANS = 64;
    private static final int QUEUED_TOKEN_QUERIES = 1024;

    /** A node has given up on its call by then. */
    private static final long MAX_WAIT_MILLIS = 3_000;

    /**
     * Every node asks for work, and asks again when it has given up. A queue as long as their patience would serve only those that have left,
     * and would never get shorter. See journal/bugs/work-is-found-for-nodes-that-have-left.md.
     */
    private static final long MAX_WAIT_FOR_WORK_MILLIS = 1_000;

    private static final RegistryReply BUSY = new RegistryReply.Unavailable("too many such queries are waiting");

    private record Lane(ExecutorService threads, long maxWaitMillis) {}

    private final Lane scans = new Lane(pool("registry-scan-", 2, QUEUED_SCANS), MAX_WAIT_MILLIS);
    private final Lane tokens = new Lane(pool("registry-tokens-", 1, QUEUED_TOKEN_QUERIES), MAX_WAIT_MILLIS);
    private final Lane work = new Lane(
            pool("registry-work-", ReplicatedRegistry.QUERY_THREADS, ReplicatedRegistry.QUEUED_QUERIES),
            MAX_WAIT_FOR_WORK_MILLIS);

    static boolean takes(RegistryRequest request) {
        return asksForWork(request)
                || (request instanceof AdminRequest admin
                        && (admin.scans() || admin instanceof AdminRequest.ListTokens));
    }

    /** For a request that it {@link #takes}. */
    CompletableFuture<RegistryReply> run(RegistryRequest request, Supplier<RegistryReply> query) {
        Lane lane = asksForWork(request) ? work : request instanceof AdminRequest.ListTokens ? tokens : scans;
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(lane.maxWaitMillis());
        try {
            return CompletableFuture.supplyAsync(
                    () -> System.nanoTime() - deadlineNanos > 0 ? BUSY : query.get(), lane.threads());
        } catch (RejectedExecutionException full) {
            return CompletableFuture.completedFuture(BUSY);
        }
    }

    @Override
    public void close() {
        List.of(scans, tokens, work).forEach(lane -> lane.threads().shutdown());
    }

    private static boolean asksForWork(RegistryRequest request) {
        return request instanceof NodeRequest.FindWork || request instanceof NodeRequest.FindOwedLimits;
    }

    static ExecutorService pool(String name, int threads, int queued) {
        return new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(queued),
                Thread.ofPlatform().name(name, 0).daemon().factory());
    }
}
