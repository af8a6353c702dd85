package io.streamlift.gateway.access;

import io.streamlift.protocol.access.LeaseVoters;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the registry's tokens. It is fetched again when a heartbeat's answer shows a newer version, or a
 * client shows a newer token. It is trusted only under a {@link TokenLease}: once that has ended, every token is told to try
 * again, and its connections and tails are closed.
 */
final class KnownTokens {
    private static final Logger LOG = LoggerFactory.getLogger(KnownTokens.class);

    /** Anyone can claim to have a newer token, so fetches are spaced, and those who wait share one. */
    private static final long FETCH_GAP_MILLIS = 200;

    /** The most that wait for one fetch. */
    private static final int MAX_WAITING = 20_000;

    /** One missed heartbeat. */
    private static final long SILENCE_MILLIS = 700;

    private static final long PAUSE_MILLIS = 1_000;

    /** How long a caller waits for a fetch. A node must serve through an outage of the registry, and answer within two seconds. */
    private static final long PATIENCE_MILLIS = 1_200;

    private static final long UNANNOUNCED = -1;

    private record Entry(TokenInfo token, Caller caller) {}

    /** {@code byId} is without those that are revoked or had expired when it was made. */
    private record Table(long version, Map<Long, Entry> byId, List<TokenInfo> all) {}

    private final Function<RegistryRequest, CompletableFuture<RegistryReply>> registry;
    private volatile Table table = new Table(0, Map.of(), List.of());

    /** The fetch that has not been sent yet, and so will show all that the registry has now. True if answered. */
    private @Nullable CompletableFuture<Boolean> nextFetch;

    private long lastFetchNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(FETCH_GAP_MILLIS);
    private int waiting;
    private volatile long heardMillis;
    private final AtomicLong revocations = new AtomicLong();

    /** Guarded by this object's lock. */
    private final TokenLease lease;

    /** The highest version of the table in the answer to a heartbeat. */
    private long announcedVersion = UNANNOUNCED;

    private volatile long renewedMillis = TokenLease.NEVER;

    private Consumer<List<TokenInfo>> tableListener = _ -> {};

    /** Whether the callers have been told that the lease has ended. */
    private boolean suspended;

    /** How much the time of day has gained on the monotonic clock in all pauses, and in the last. */
    private volatile long skippedMillis;

    private long lastSkipMillis;

    private final LongSupplier nanoTime;
    private final LongSupplier wallMillis;
    private final long patienceMillis;
    private final TokenExpiry expiry;

    /** When this process was last seen to run, once it is being watched. */
    private volatile @Nullable Long awakeNanos;

    /** The same by the time of day, since the monotonic clock stands still in a suspended machine. */
    private volatile long awakeWallMillis;

    /** The fetch that follows the last pause. */
    private volatile CompletableFuture<Boolean> afterPause = CompletableFuture.completedFuture(true);

    KnownTokens(Function<RegistryRequest, CompletableFuture<RegistryReply>> registry) {
        this(registry, System::nanoTime, System::currentTimeMillis, PATIENCE_MILLIS);
    }

    /** Those clocks time the lease and pauses, but not fetches. */
    KnownTokens(
            Function<RegistryRequest, CompletableFuture<RegistryReply>> registry,
            LongSupplier nanoTime,
            LongSupplier wallMillis,
            long patienceMillis) {
        this.patienceMillis = patienceMillis;
        this.nanoTime = nanoTime;
        this.wallMillis = wallMillis;
        this.registry = registry;
        expiry = new TokenExpiry(nanoTime, wallMillis);
        heardMillis = nowMillis();
        lease = new TokenLease(heardMillis);
    }

    /** The lease's clock: monotonic, but counting the time for which the machine seems to have been suspended. */
    long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong()) + skippedMillis;
    }

    synchronized void onNewTable(Consumer<List<TokenInfo>> listener) {
        tableListener = listener;
    }

    long version() {
        return table.version();
    }

    /** Those of the tokens that have not been revoked. */
    List<Quota> quotas() {
        return table.byId().values().stream()
                .map(entry -> entry.caller().quota())
                .toList();
    }

    List<Quota.Usage> usage() {
        return table.byId().entrySet().stream()
                .map(each -> each.getValue().caller().quota().usage(each.getKey()))
                .filter(usage -> usage.requests() > 0)
                .toList();
    }

    boolean isCutOff() {
        return nowMillis() - heardMillis >= SILENCE_MILLIS;
    }

    long leaseAgeMillis() {
        return nowMillis() - renewedMillis;
    }

    boolean isLeased() {
        return leaseAgeMillis() < TokenLease.MILLIS;
    }

    /** Notices pauses, expiries, and the end of the lease. */
    synchronized void tick(int self, LeaseVoters members) {
        var _ = catchUp();
        markAwake();
        see(self, members);
        reviewLease();
        if (table.all().stream()
                .anyMatch(token -> isValid(token) != table.byId().containsKey(token.id()))) {
            install(table.version(), table.all());
        }
    }

    /**
     * Takes the members in this node's view. They become its voters only once it has the table that was announced with them, since
     * a majority of them need not include any holder of an earlier revocation.
     */
    synchronized void see(int self, LeaseVoters members) {
        lease.saw(self, members.epoch());
        if (announcedVersion != UNANNOUNCED && table.version() >= announcedVersion) {
            lease.adopt(members);
        }
    }

    synchronized LeaseVoters voters() {
        return lease.voters();
    }

    synchronized void resign() {
        lease.resign();
    }

    /** Takes the version in the answer to a heartbeat that was sent at that time, before the node takes the view in it. */
    synchronized void heardOf(long version, long askedMillis) {
        announcedVersion = Math.max(announcedVersion, version);
        heardMillis = nowMillis();
        if (version > table.version()) {
            var _ = fetch();
        } else {
            confirmByRegistry(askedMillis);
        }
    }

    /** Takes the registry's time of day from one of its answers. */
    void heardTime(long timeOfDayMillis) {
        expiry.heardFromRegistry(timeOfDayMillis);
    }

    /** Asks the registry unless the table has that version already. Completes with false if there was no answer in time. */
    CompletableFuture<Boolean> reach(long version) {
        return version > table.version() ? fetch() : CompletableFuture.completedFuture(true);
    }

    synchronized Response.TokensSynced share(Request.SyncTokens request) {
        // After a suspension, the ages are too low until it has been noticed.
        var _ = catchUp();
        List<TokenInfo> news = table.version() > request.version() ? table.all() : List.of();
        LeaseVoters voters = lease.voters().epoch() > request.votersEpoch() ? lease.voters() : LeaseVoters.NONE;
        return new Response.TokensSynced(request.id(), table.version(), news, voters, lease.ages(nowMillis()));
    }

    /** Takes the answer to a question that was sent at that time, and says whether it renewed the lease. */
    synchronized boolean takeFromPeer(long askedMillis, Response.TokensSynced answer) {
        long before = renewedMillis;
        adopt(new RegistryReply.Tokens(answer.version(), answer.tokens()));
        lease.adopt(answer.voters());
        lease.confirmByPeer(askedMillis, answer.ages());
        reviewLease();
        return renewedMillis > before;
    }

    private synchronized void confirmByRegistry(long askedMillis) {
        lease.confirmByRegistry(askedMillis);
        reviewLease();
    }

    private void reviewLease() {
        renewedMillis = Math.max(renewedMillis, lease.renewedMillis(nowMillis()));
        // A step of the time of day looks like a suspension. It closes nothing before the fetch that follows it has had
        // its chance.
        boolean ended = leaseAgeMillis() - (afterPause.isDone() ? 0 : lastSkipMillis) >= TokenLease.MILLIS;
        if (ended == suspended || table.byId().isEmpty()) {
            return;
        }
        suspended = ended;
        table.byId().values().forEach(entry -> entry.caller().setSuspended(ended));
        if (ended) {
            LOG.warn("Refusing every token: {}", Denial.unleased().reason());
        } else {
            LOG.info("Accepting tokens again");
        }
    }

    CompletableFuture<Caller> identify(Token token) {
        CompletableFuture<Boolean> current = token.id() <= table.version() ? catchUp() : fetch();
        return current.thenApply(answered -> lookUp(token, answered));
    }

    /** A process that was paused has missed the heartbeats that tell of revocations, so it asks before it lets anyone in. */
    CompletableFuture<Boolean> catchUp() {
        if (wasPaused()) {
            synchronized (this) {
                if (wasPaused()) {
                    lastSkipMillis = Math.max(0, pausedWallMillis() - pausedMonotonicMillis());
                    skippedMillis = skippedMillis + lastSkipMillis;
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
        return awakeNanos != null && Math.max(pausedMonotonicMillis(), pausedWallMillis()) > PAUSE_MILLIS;
    }

    private long pausedMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong() - Objects.requireNonNull(awakeNanos));
    }

    private long pausedWallMillis() {
        return wallMillis.getAsLong() - awakeWallMillis;
    }

    /** Rises whenever a token that this node knew is found to be revoked, or expires. */
    long revocations() {
        return revocations.get();
    }

    /** A new table is visible a moment before the lease that comes with it, and the lock waits that out. */
    private synchronized boolean isLeasedAfterAll() {
        return isLeased();
    }

    private Caller lookUp(Token token, boolean current) {
        Table known = table;
        Entry entry = known.byId().get(token.id());
        if (entry != null && token.secret().matches(entry.token().digest()) && !expiry.hasExpired(entry.token())) {
            if (!isLeased() && !isLeasedAfterAll()) {
                throw Denial.unleased();
            }
            return entry.caller();
        }
        for (TokenInfo other : known.all()) {
            if (other.id() == token.id()
                    && expiry.hasExpired(other)
                    && token.secret().matches(other.digest())) {
                throw new Denial(
                        Denial.Kind.UNIDENTIFIED,
                        "the token expired at " + Instant.ofEpochMilli(other.expiresMillis()));
            }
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
        long askedMillis = nowMillis();
        var _ = registry.apply(new AdminRequest.ListTokens(held))
                .thenCompose(this::withTime)
                .thenAccept(reply -> {
                    if (reply instanceof RegistryReply.Tokens tokens) {
                        takeFromRegistry(askedMillis, tokens);
                    }
                    answered.complete(reply instanceof RegistryReply.Tokens);
                });
    }

    /** A node that has just started may get the table before the answer to its first report of its clock. */
    private CompletableFuture<RegistryReply> withTime(RegistryReply reply) {
        if (!(reply instanceof RegistryReply.Tokens tokens && expiry.lacksRegistryTimeFor(tokens.tokens()))) {
            return CompletableFuture.completedFuture(reply);
        }
        return registry.apply(new AdminRequest.GetBackupFacts(List.of())).thenApply(answer -> {
            if (answer instanceof RegistryReply.BackupFacts facts) {
                heardTime(facts.wallMillis());
            }
            return reply;
        });
    }

    private synchronized void takeFromRegistry(long askedMillis, RegistryReply.Tokens tokens) {
        adopt(tokens);
        confirmByRegistry(askedMillis);
    }

    private void adopt(RegistryReply.Tokens newer) {
        if (newer.version() > table.version()) {
            install(newer.version(), newer.tokens());
            tableListener.accept(newer.tokens());
        }
    }

    /** A token that seemed to have expired only while the clock was wrong gets a new caller. */
    private void install(long version, List<TokenInfo> all) {
        expiry.see(all);
        Map<Long, Entry> left = new HashMap<>(table.byId());
        Map<Long, Entry> byId = new HashMap<>();
        for (TokenInfo token : all) {
            if (isValid(token)) {
                Entry kept = left.remove(token.id());
                String name = "token " + token.id() + " (" + token.name() + ")";
                Entry entry = kept != null ? kept : new Entry(token, new Caller(token.id(), name, token.grants()));
                entry.caller().quota().limitTo(token.limits());
                byId.put(token.id(), entry);
            }
        }
        revocations.addAndGet(left.size());
        table = new Table(version, byId, all);
        for (Entry ended : left.values()) {
            if (expiry.hasExpired(ended.token())) {
                ended.caller().expire();
            } else {
                ended.caller().revoke();
            }
        }
    }

    private boolean isValid(TokenInfo token) {
        return !token.revoked() && !expiry.hasExpired(token);
    }
}
