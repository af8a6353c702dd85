package io.streamlift.registry.raft;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets many linearizable reads share one round with the leader. A read never joins a round that began before it. */
final class ReadBarrier {
    private final Supplier<CompletableFuture<?>> round;
    private final Executor thread;
    private boolean underWay;
    private @Nullable CompletableFuture<Void> next;

    /** Rounds begin and end on the given thread, never on one of Ratis's, which may hold its locks. */
    ReadBarrier(Supplier<CompletableFuture<?>> round, Executor thread) {
        this.thread = thread;
        this.round = round;
    }

    /** Completes once this member has applied everything that was committed before the call. */
    CompletableFuture<Void> pass() {
        CompletableFuture<Void> passed;
        synchronized (this) {
            if (next == null) {
                next = new CompletableFuture<>();
            }
            passed = next;
            if (underWay) {
                return passed;
            }
            underWay = true;
        }
        thread.execute(this::begin);
        return passed;
    }

    private void begin() {
        CompletableFuture<Void> waiting;
        synchronized (this) {
            waiting = next;
            next = null;
            underWay = waiting != null;
        }
        if (waiting != null) {
            var _ = round.get()
                    .whenCompleteAsync(
                            (_, failure) -> {
                                if (failure == null) {
                                    waiting.complete(null);
                                } else {
                                    waiting.completeExceptionally(failure);
                                }
                                begin();
                            },
                            thread);
        }
    }
}
