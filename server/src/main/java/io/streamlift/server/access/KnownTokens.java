package io.streamlift.server.access;

import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the registry's tokens. It is fetched again when a heartbeat's answer shows a newer version, or a
 * client shows a newer token; and kept, however old, while the registry is silent. A node that has lost the registry asks through its peers.
 */
final class KnownTokens {
    /** Anyone can claim to have a newer token, so fetches are spaced, and those who wait share one. */
    private static final long FETCH_GAP_MILLIS = 200;

    /** The most that wait for one fetch. */
    private static final int MAX_WAITING = 20_000;

    /** Three missed heartbeats. */
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After that the registry is taken to be down, and a node must serve through that. */
    private static final long AFTER_PAUSE_MILLIS = 1_000;

    private record Entry(String digest, Caller caller) {}

    /** Without the revoked. */
    private record Table(long version, Map<Long, Entry> byId) {}

    private final Function<RegistryRequest, CompletableFuture<RegistryReply>> registry;
    private volatile Table table = new Table(0, Map.of());

    /** The fetch that has not been sent yet, and so will show all that the registry has now. True if answered. */
    private @Nullable CompletableFuture<Boolean> nextFetch;

    private long lastFetchNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(FETCH_GAP_MILLIS);
    private int waiting;
    private volatile long heardNanos = System.nanoTime();
    private final AtomicBoolean askingPeers = new AtomicBoolean();

    private final LongSupplier nanoTime;

    /** When this process was last seen to run, once it is being watched. */
    private @Nullable Long awakeNanos;

    /** The fetch that follows the last pause. */
    private CompletableFuture<Boolean> afterPause = CompletableFuture.completedFuture(true);

    KnownTokens(Function<RegistryRequest, CompletableFuture<RegistryReply>> registry) {
        this(registry, System::nanoTime);
    }

    /** Only pauses are measured by that clock. */
    KnownTokens(Function<RegistryRequest, CompletableFuture<RegistryReply>> registry, LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.registry = registry;
    }

    /** Does nothing while heartbeats are answered, or the last such question is open. */
    void askPeersIfCutOff(Function<AdminRequest, CompletableFuture<RegistryReply.Tokens>> anyNode) {
        noteAwake();
        if (System.nanoTime() - heardNanos >= SILENCE_NANOS && askingPeers.compareAndSet(false, true)) {
            var _ = anyNode.apply(new AdminRequest.ListTokens(table.version()))
                    .thenAccept(tokens -> adopt(tokens).forEach(Caller::revoke))
                    .whenComplete((_, _) -> askingPeers.set(false));
        }
    }

    void heardOf(long version) {
        heardNanos = System.nanoTime();
        if (version > table.version()) {
            var _ = fetch();
        }
    }

    CompletableFuture<Caller> identify(Token token) {
        CompletableFuture<Boolean> current = token.id() <= table.version() ? catchUp() : fetch();
        return current.thenApply(answered -> lookUp(token, answered));
    }

    private synchronized void noteAwake() {
        var _ = catchUp();
        awakeNanos = nanoTime.getAsLong();
    }

    /** A process that was paused has missed the heartbeats that tell of revocations, so it asks before it lets anyone in. */
    private synchronized CompletableFuture<Boolean> catchUp() {
        long now = nanoTime.getAsLong();
        if (awakeNanos != null && now - awakeNanos > PAUSE_NANOS) {
            awakeNanos = now;
            afterPause = fetch().copy().completeOnTimeout(false, AFTER_PAUSE_MILLIS, TimeUnit.MILLISECONDS);
        }
        return afterPause;
    }

    private Caller lookUp(Token token, boolean current) {
        Table known = table;
        Entry entry = known.byId().get(token.id());
        if (entry != null && token.secret().matches(entry.digest())) {
            return entry.caller();
        }
        throw current || token.id() <= known.version()
                ? new Denial(Denial.Kind.UNIDENTIFIED, "the token is wrong, or has been revoked")
                : new Denial(Denial.Kind.UNSURE, "this node has not heard of the token, and cannot ask the registry");
    }

    private synchronized CompletableFuture<Boolean> fetch() {
        if (nextFetch == null) {
            CompletableFuture<Boolean> answered = new CompletableFuture<>();
            nextFetch = answered;
            waiting = 0;
            long waitNanos = lastFetchNanos + TimeUnit.MILLISECONDS.toNanos(FETCH_GAP_MILLIS) - System.nanoTime();
            CompletableFuture.delayedExecutor(waitNanos, TimeUnit.NANOSECONDS).execute(() -> send(answered));
        }
        return ++waiting > MAX_WAITING ? CompletableFuture.completedFuture(false) : nextFetch;
    }

    private void send(CompletableFuture<Boolean> answered) {
        synchronized (this) {
            nextFetch = null;
            lastFetchNanos = System.nanoTime();
        }
        long held = table.version();
        var _ = registry.apply(new AdminRequest.ListTokens(held)).thenAccept(reply -> {
            if (reply instanceof RegistryReply.Tokens tokens) {
                adopt(tokens).forEach(Caller::revoke);
            }
            answered.complete(reply instanceof RegistryReply.Tokens);
        });
    }

    /** Returns those who have lost their token. */
    private synchronized List<Caller> adopt(RegistryReply.Tokens newer) {
        if (newer.version() <= table.version()) {
            return List.of();
        }
        Map<Long, Entry> left = new HashMap<>(table.byId());
        Map<Long, Entry> byId = new HashMap<>();
        for (TokenInfo token : newer.tokens()) {
            if (!token.revoked()) {
                Entry kept = left.remove(token.id());
                String name = "token " + token.id() + " (" + token.name() + ")";
                byId.put(
                        token.id(),
                        kept != null ? kept : new Entry(token.digest(), new Caller(token.id(), name, token.grants())));
            }
        }
        table = new Table(newer.version(), byId);
        return left.values().stream().map(Entry::caller).toList();
    }
}
