package io.streamlift.workload.traffic;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds the bytes that some requests have in flight, without blocking. The caller bounds how many wait. */
final class Allowance {
    private record Waiter(int bytes, CompletableFuture<@Nullable Void> turn) {}

    private final int mostBytes;
    private final Queue<Waiter> waiting = new ArrayDeque<>();
    private long freeBytes;

    /** One thread at a time starts waiters, in a loop, so that requests that fail at once cannot pile up on its stack. */
    private boolean starting;

    Allowance(int mostBytes) {
        this.mostBytes = mostBytes;
        this.freeBytes = mostBytes;
    }

    /** Makes the request in its turn, on this thread or on one that ends an earlier request. */
    <T> CompletableFuture<T> run(int bytes, Supplier<CompletableFuture<T>> request) {
        Waiter waiter = new Waiter(Math.min(bytes, mostBytes), new CompletableFuture<>());
        CompletableFuture<T> result =
                waiter.turn.thenCompose(_ -> request.get()).whenComplete((_, _) -> startWaiters(null, waiter.bytes));
        startWaiters(waiter, 0);
        return result;
    }

    private void startWaiters(@Nullable Waiter added, int releasedBytes) {
        synchronized (this) {
            freeBytes += releasedBytes;
            if (added != null) {
                waiting.add(added);
            }
            if (starting) {
                return;
            }
            starting = true;
        }
        for (Waiter next = next(); next != null; next = next()) {
            next.turn.complete(null);
        }
    }

    private synchronized @Nullable Waiter next() {
        starting = !waiting.isEmpty() && waiting.element().bytes <= freeBytes;
        if (!starting) {
            return null;
        }
        freeBytes -= waiting.element().bytes;
        return waiting.remove();
    }
}
