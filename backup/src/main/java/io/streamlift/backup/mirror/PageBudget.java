package io.streamlift.backup.mirror;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Bounds the pages of history that the mirror holds, from the start of each one's read to the end of its import. */
final class PageBudget {
    /** A page is held in a few forms at once, so this takes about four times as much. */
    private static final long MAX_BYTES = 32 << 20;

    private record Waiting(int bytes, CompletableFuture<Boolean> admitted) {}

    /** The streams under way bound it. */
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

    private long heldBytes;

    /** Runs the work once there is room for so many bytes, in the order of the calls. */
    <T> CompletableFuture<T> holding(int bytes, Supplier<CompletableFuture<T>> work) {
        Waiting added = new Waiting(bytes, new CompletableFuture<>());
        CompletableFuture<T> result = added.admitted
                .thenCompose(_ -> work.get())
                .whenComplete((_, _) -> {
                    heldBytes -= bytes;
                    admit();
                });
        waiting.add(added);
        admit();
        return result;
    }

    private void admit() {
        while (!waiting.isEmpty() && heldBytes + waiting.element().bytes <= MAX_BYTES) {
            Waiting next = waiting.remove();
            heldBytes += next.bytes;
            next.admitted.complete(true);
        }
    }
}
