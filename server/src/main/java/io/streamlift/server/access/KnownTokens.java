package io.streamlift.server.access;

import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the registry's tokens. It is fetched again when a heartbeat's answer shows a newer version, or a
 * client shows a newer token; and kept, however old, while the registry is silent. A node that has lost the registry asks through its peers, and takes their copies if those are newer.
 */
final class KnownTokens {
    /** Anyone can claim to have a newer token, so fetches are spaced, and those who wait share one. */
    private static final long FETCH_GAP_MILLIS = 200;

    /** The most that wait for one fetch. */
    private static final int MAX_WAITING = 20_000;

    /** One missed heartbeat. */
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** How long a caller waits for a fetch. A node must serve through an outage of the registry, and answer within two seconds. */
    private static final long PATIENCE_MILLIS = 1_200;

    private record Entry(String digest, Caller caller) {}

    /** {@code byId} is without the revoked. */
    private record Table(long version, Map<Long, Entry> byId, List<TokenInfo> all) {}

    private final Function<RegistryRequest, CompletableFuture<RegistryReply>> registry;
    private volatile Table table = new Table(0, Map.of(), List.of());

    /** The fetch that has not been sent yet, and so will show all that the registry has now. True if answered. */
    private @Nullable CompletableFuture<Boolean> nextFetch;

    private long lastFetchNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(FETCH_GAP_MILLIS);
    private int waiting;
    private volatile long heardNanos = System.nanoTime();
    private final AtomicLong revocations = new AtomicLong();
    private final AtomicBoolean askingPeers = new AtomicBoolean();

    private final LongSupplier nanoTime;
    private final LongSupplier wallMillis;
    private final long patienceMillis;

    /** When this process was last seen to run, once it is being watched. */
    private volatile @Nullable Long awakeNanos;

    /** The same by the time of day, since the monotonic clock stands still in a suspended machine. */
    private volatile long awakeWallMillis;

    /** The fetch that follows the last pause. */
    private volatile CompletableFuture<Boolean> afterPause = CompletableFuture.completedFuture(true);

    KnownTokens(Function<RegistryRequest, CompletableFuture<RegistryReply>> registry) {
        this(registry, System::nanoTime, System::currentTimeMillis, PATIENCE_MILLIS);
    }

    /** Only pauses are measured by those clocks. */
    KnownTokens(
            Function<RegistryRequest, CompletableFuture<RegistryReply>> registry,
            LongSupplier nanoTime,
            LongSupplier wallMillis,
            long patienceMillis) {
        this.patienceMillis = patienceMillis;
        this.nanoTime = nanoTime;
        this.wallMillis = wallMillis;
        this.registry = registry;
    }

    /** Does nothing while heartbeats are answered, or the last such question is open. */
    void askPeersIfCutOff(Function<AdminRequest, CompletableFuture<RegistryReply.Tokens>> anyNode) {
        noteAwake();
        if (isCutOff() && askingPeers.compareAndSet(false, true)) {
            var _ = anyNode.apply(new AdminRequest.ListTokens(table.version(), true))
                    .thenAccept(tokens -> adopt(tokens).forEach(Caller::revoke))
                    .whenComplete((_, _) -> askingPeers.set(false));
        }
    }

    private boolean isCutOff() {
        return System.nanoTime() - heardNanos >= SILENCE_NANOS;
    }

    /** What to tell a node that has that version, unless the registry is to be asked. It may be this one, and must not wait for a link that is cut. */
    Optional<RegistryReply> newerThan(long version) {
        Table known = table;
        if (known.version() > version) {
            return Optional.of(new RegistryReply.Tokens(known.version(), known.all()));
        }
        return isCutOff()
                ? Optional.of(new RegistryReply.Unavailable("this node has lost the registry too"))
                : Optional.empty();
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
        markAwake();
    }

    /** A process that was paused has missed the heartbeats that tell of revocations, so it asks before it lets anyone in. */
    CompletableFuture<Boolean> catchUp() {
        if (wasPaused()) {
            synchronized (this) {
                if (wasPaused()) {
                    afterPause = fetch();
                    markAwake();
                }
            }
        }
        return afterPause;
    }

    private void markAwake() {
        awakeWallMillis = wallMillis.getAsLong();
        awakeNanos = nanoTime.getAsLong();
    }

    private boolean wasPaused() {
        Long since = awakeNanos;
        return since != null
                && Math.max(
                                nanoTime.getAsLong() - since,
                                TimeUnit.MILLISECONDS.toNanos(wallMillis.getAsLong() - awakeWallMillis))
                        > PAUSE_NANOS;
    }

    /** Rises whenever a token that this node knew is found to be revoked. */
    long revocations() {
        return revocations.get();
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
            CompletableFuture<Boolean> answered =
                    new CompletableFuture<Boolean>().completeOnTimeout(false, patienceMillis, TimeUnit.MILLISECONDS);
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
        revocations.addAndGet(left.size());
        table = new Table(newer.version(), byId, newer.tokens());
        return left.values().stream().map(Entry::caller).toList();
    }
}
