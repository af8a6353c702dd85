package io.streamlift.registry.raft;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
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
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final RegistryReply BUSY = new RegistryReply.Unavailable("too many such queries are waiting");

    private final ExecutorService scans = pool("registry-scan-", 2, QUEUED_SCANS);
    private final ExecutorService tokens = pool("registry-tokens-", 1, QUEUED_TOKEN_QUERIES);

    static boolean takes(RegistryRequest request) {
        return request instanceof AdminRequest admin && (admin.scans() || admin instanceof AdminRequest.ListTokens);
    }

    /** For a request that it {@link #takes}. */
    CompletableFuture<RegistryReply> run(RegistryRequest request, Supplier<RegistryReply> query) {
        long queuedNanos = System.nanoTime();
        try {
            return CompletableFuture.supplyAsync(
                    () -> System.nanoTime() - queuedNanos > MAX_WAIT_NANOS ? BUSY : query.get(),
                    request instanceof AdminRequest.ListTokens ? tokens : scans);
        } catch (RejectedExecutionException full) {
            return CompletableFuture.completedFuture(BUSY);
        }
    }

    @Override
    public void close() {
        scans.shutdown();
        tokens.shutdown();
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
