package io.streamlift.registry.raft;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Runs the reports that operators poll. One goes through every shape of quorum, which takes tens of milliseconds among a thousand
 * nodes, and no command is applied meanwhile. So they run one at a time with rests between them, and all who wait for the same
 * report share it. See journal/registry-backlog.md.
 */
final class ReportQueue implements AutoCloseable {
    private static final int QUEUED_REPORTS = 4_096;

    /** Commands are left this many times as long as a report took. */
    private static final int REST_FACTOR = 9;

    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ExecutorService thread = SeparateQueries.pool("registry-report-", 1, QUEUED_REPORTS);

    /** Only those that have not begun, so nobody is given a report from before they asked. Guarded by this. */
    private final Map<RegistryRequest, CompletableFuture<RegistryReply>> waiting = new HashMap<>();

    private long restedNanos = System.nanoTime();

    static boolean takes(RegistryRequest request) {
        return request instanceof AdminRequest.GetWave
                || request instanceof AdminRequest.ListWaves
                || request instanceof AdminRequest.Status
                || request instanceof AdminRequest.CountUnreachable;
    }

    /** Throws {@link java.util.concurrent.RejectedExecutionException} if too many different ones are waiting. */
    synchronized CompletableFuture<RegistryReply> run(RegistryRequest request, Supplier<RegistryReply> report) {
        return waiting.computeIfAbsent(
                        request, _ -> CompletableFuture.supplyAsync(() -> runRested(request, report), thread))
                .copy();
    }

    private RegistryReply runRested(RegistryRequest request, Supplier<RegistryReply> report) {
        for (long left; (left = restedNanos - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(left);
        }
        synchronized (this) {
            var _ = waiting.remove(request);
        }
        long began = System.nanoTime();
        RegistryReply reply = report.get();
        long ended = System.nanoTime();
        restedNanos = ended + Math.min(LONGEST_REST_NANOS, REST_FACTOR * (ended - began));
        return reply;
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
