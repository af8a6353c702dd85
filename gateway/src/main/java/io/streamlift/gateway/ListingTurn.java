package io.streamlift.gateway;

import io.streamlift.gateway.access.Authenticator;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.access.Denial;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.registry.AdminRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs a token's listing within the bounds of the native port. A native client that finds no room tries again, and so does this. */
record ListingTurn<T>(
        Authenticator gate, Caller caller, AdminRequest like, Executor thread, Supplier<CompletableFuture<T>> listing) {
    private static final int ATTEMPTS = 60;
    private static final long GAP_MILLIS = 50;

    CompletableFuture<T> take() {
        return caller.isClusterAdmin() ? listing.get() : attempt(1);
    }

    private CompletableFuture<T> attempt(int number) {
        Budget.Share room = gate.admit(caller, like);
        if (room != null) {
            return CompletableFuture.completedFuture(listing)
                    .thenCompose(Supplier::get)
                    .whenComplete((_, _) -> room.close());
        }
        if (number == ATTEMPTS) {
            throw Denial.refused("too many requests await the registry");
        }
        // A burst that came back all at once would leave the room idle in between.
        long gapMillis = ThreadLocalRandom.current().nextLong(2 * GAP_MILLIS);
        Executor later = CompletableFuture.delayedExecutor(gapMillis, TimeUnit.MILLISECONDS, thread);
        return CompletableFuture.completedFuture(number + 1).thenComposeAsync(this::attempt, later);
    }
}
