package io.streamlift.registry.raft;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.state.Registry;
import io.streamlift.registry.table.LeaderEpochs;
import io.streamlift.storage.DamagedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The registry as one member serves it: commands through the log, queries from its own copy, and the leader's ticks. */
public final class ReplicatedRegistry implements AutoCloseable {
    /** The one thread that applies commands, and so bounds what the registry can do. */
    public static final String APPLY_THREAD = "registry-apply";

    static final int QUERY_THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);
    static final int QUEUED_QUERIES = 4096;
    private static final long FOLLOWER_CHECK_MILLIS = 50;
    private static final long SCRUB_MINUTES = 60;

    /** Slows the counting of a wave while a follower catches up; see {@link Proposer}. */
    private static final long STRAGGLER_TICK_MILLIS = 50;

    /** How long a status waits for a commit, and then for the heartbeats that show it to be fresh. */
    private static final long FRESH_WAIT_MILLIS = 1_500;

    private static final long FRESH_POLL_MILLIS = 50;

    private static final RegistryReply NOT_FRESH = new RegistryReply.Unavailable(
            "the registry was held up, and does not know yet which nodes are still up; ask again in a few seconds");

    private final LiveState state = new LiveState();
    private final RaftDivision raft;
    private final NodeEventLogger nodeEvents = new NodeEventLogger();
    private final Proposer proposer;
    private final ReadBarrier barrier;
    private final ReadBarrier commitBarrier;
    private final Freshness freshness = new Freshness();
    private final BiConsumer<String, Throwable> onFailure;
    private final UUID clusterIfFirst = UUID.randomUUID();
    private final long startedMillis = System.currentTimeMillis();
    private final long startedNanos = System.nanoTime();
    private final ScheduledExecutorService leaderThread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("registry-proposer").daemon().factory());
    private final ExecutorService barrierThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("registry-barrier").daemon().factory());
    private final SeparateQueries separateQueries = new SeparateQueries();
    private final ReportQueue reports = new ReportQueue();
    private final ExecutorService queryThreads = SeparateQueries.pool("registry-query-", QUERY_THREADS, QUEUED_QUERIES);

    /** An append may be waiting for a lookup, which must not queue behind scans, or behind queries that wait for a command. */
    private final ExecutorService lookupThreads =
            SeparateQueries.pool("registry-lookup-", QUERY_THREADS, QUEUED_QUERIES);

    /** Starts Ratis on the directory. {@code onFailure} is told when this member must stop. */
    public ReplicatedRegistry(RaftSetup setup, RaftSender carrier, BiConsumer<String, Throwable> onFailure)
            throws IOException {
        this(setup, carrier, VoteWatermarkFile.none(), onFailure);
    }

    /** As above, and raises that floor as it goes. */
    public ReplicatedRegistry(
            RaftSetup setup, RaftSender carrier, VoteWatermarkFile kept, BiConsumer<String, Throwable> onFailure)
            throws IOException {
        this.onFailure = onFailure;
        raft = new RaftDivision(
                setup,
                carrier,
                kept,
                new RatisStateMachine(state, setup.directory(), setup.snapshotEntries(), kept, onFailure));
        proposer = new Proposer(
                requests -> raft.commit(stamp(requests)), raft::stragglerIndex, leaderThread, System::nanoTime);
        barrier = new ReadBarrier(raft::catchUp, barrierThread);
        commitBarrier = new ReadBarrier(this::commitTick, barrierThread);
        scheduleTick(0);
        var _ = leaderThread.scheduleWithFixedDelay(raft::scrub, SCRUB_MINUTES, SCRUB_MINUTES, TimeUnit.MINUTES);
    }

    public RaftDivision raft() {
        return raft;
    }

    /** Null until this member has applied the first command. */
    public @Nullable UUID cluster() {
        return state.cluster();
    }

    /** As of the last command that this member has applied, or 0 before the first. */
    public int clusterVersion() {
        return state.clusterVersion();
    }

    /** Never waits. */
    public MemberFigures figures() {
        return new MemberFigures(
                raft.isLeader(),
                raft.term(),
                raft.appliedIndex(),
                raft.nextIndex(),
                state.streams(),
                state.clusterVersion(),
                proposer.figures());
    }

    public Optional<RegistryReply> earlierAnswerTo(AdminRequest request) {
        return state.read(registry -> registry.earlierAnswerTo(request)).flatMap(answer -> answer);
    }

    public List<String> invitedMembers() {
        return state.read(Registry::invitedMembers).orElse(List.of());
    }

    public LeaderEpochs history() {
        return state.history();
    }

    /** Why the registry refuses everything, if a node has shown that it is behind. */
    public Optional<String> failure() {
        return state.read(Registry::failure);
    }

    /**
     * Serves a caller that has seen that command. If it is not among all that are committed, the registry is behind that caller, and
     * commits the evidence instead.
     */
    public CompletableFuture<RegistryReply> serve(RegistryRequest request, RegistryMark seen) {
        if (history().holds(seen)) {
            return serve(request);
        }
        Supplier<CompletableFuture<RegistryReply>> checked = () ->
                barrier.pass().thenCompose(_ -> serve(history().holds(seen) ? request : new NodeRequest.Saw(seen)));
        try {
            boolean mayLag = !raft.isLeader() && history().latest().position() < seen.position();
            return mayLag ? readStale(request, checked) : checked.get();
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Completes exceptionally if the request should be taken to another member. */
    public CompletableFuture<RegistryReply> serve(RegistryRequest request) {
        try {
            if (!Registry.isQuery(request)) {
                return proposer.propose(request);
            }
            if (request instanceof AdminRequest.Status || request instanceof AdminRequest.ListStreams) {
                return readStatus(request);
            }
            return readStale(request, () -> readLinearizably(request));
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void close() throws IOException {
        try {
            raft.close();
        } finally {
            leaderThread.shutdownNow();
            separateQueries.close();
            reports.close();
            barrierThread.shutdown();
            queryThreads.shutdown();
            lookupThreads.shutdown();
        }
    }

    private CompletableFuture<RegistryReply> readStale(
            RegistryRequest request, Supplier<CompletableFuture<RegistryReply>> otherwise) {
        if (request instanceof NodeRequest.Lookup lookup && !lookup.fresh()) {
            return CompletableFuture.supplyAsync(() -> query(request), lookupThreads)
                    .thenCompose(reply -> Registry.mayBeStale(request, reply)
                            ? CompletableFuture.completedFuture(reply)
                            : otherwise.get());
        }
        return otherwise.get();
    }

    private CompletableFuture<RegistryReply> readLinearizably(RegistryRequest request) {
        if (ReportQueue.takes(request)) {
            return barrier.pass().thenCompose(_ -> reports.run(request, () -> query(request)));
        }
        if (SeparateQueries.takes(request)) {
            return barrier.pass().thenCompose(_ -> separateQueries.run(request, () -> query(request)));
        }
        return barrier.pass()
                .thenApplyAsync(
                        _ -> query(request), request instanceof NodeRequest.Lookup ? lookupThreads : queryThreads);
    }

    /** A linearizable read needs no disk, so it would go on telling of the past while nothing can be committed (P9). */
    private CompletableFuture<RegistryReply> readStatus(RegistryRequest request) {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(FRESH_WAIT_MILLIS);
        return commitBarrier
                .pass()
                .thenApply(_ -> true)
                .completeOnTimeout(false, FRESH_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                .thenComposeAsync(
                        committed -> committed
                                ? readOnceFresh(request, deadlineNanos)
                                : CompletableFuture.completedFuture(
                                        new RegistryReply.Unavailable(
                                                "the registry cannot commit just now, so what it knows may be old; check its members' disks")),
                        queryThreads);
    }

    private CompletableFuture<RegistryReply> readOnceFresh(RegistryRequest request, long deadlineNanos) {
        CompletableFuture<RegistryReply> attempt = ReportQueue.takes(request)
                ? reports.run(request, () -> queryIfFresh(request))
                : CompletableFuture.completedFuture(queryIfFresh(request));
        return attempt.thenCompose(reply -> !NOT_FRESH.equals(reply) || System.nanoTime() - deadlineNanos >= 0
                ? CompletableFuture.completedFuture(reply)
                : new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, FRESH_POLL_MILLIS, TimeUnit.MILLISECONDS)
                        .thenComposeAsync(_ -> readOnceFresh(request, deadlineNanos), queryThreads));
    }

    private RegistryReply queryIfFresh(RegistryRequest request) {
        long now = System.nanoTime();
        boolean fresh = state.read(registry -> freshness.isRecent(now, registry.oldestHeartbeatMillis()))
                .orElse(false);
        return fresh ? query(request) : NOT_FRESH;
    }

    private CompletableFuture<?> commitTick() {
        return raft.commit(stamp(List.of())).thenRunAsync(this::observeClock, leaderThread);
    }

    private Command stamp(List<RegistryRequest> requests) {
        long timerMillis = startedMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedNanos);
        return new Command(
                clusterIfFirst,
                System.currentTimeMillis(),
                timerMillis,
                requests,
                ClusterVersion.SERVED,
                state.digest());
    }

    private void observeClock() {
        state.read(Registry::clockMillis).ifPresent(clock -> freshness.observe(System.nanoTime(), clock));
    }

    private RegistryReply query(RegistryRequest request) {
        try {
            return state.query(request)
                    .orElseGet(() -> new RegistryReply.Unavailable("the member is loading a snapshot"));
        } catch (DamagedException | UncheckedIOException | MalformedException e) {
            onFailure.accept("cannot read the registry's state", e);
            throw e;
        }
    }

    private void tick() {
        if (!raft.isLeader()) {
            scheduleTick(FOLLOWER_CHECK_MILLIS);
            if (raft.knowsLeader() && raft.hasCaughtUp()) {
                observeClock();
            }
            return;
        }
        var _ = commitTick()
                .whenCompleteAsync(
                        (_, _) -> {
                            state.read(Registry::view).ifPresent(nodeEvents::observe);
                            scheduleTick(Math.max(
                                    state.read(Registry::tickDelayMillis).orElse(FOLLOWER_CHECK_MILLIS),
                                    raft.stragglerIndex().isPresent() ? STRAGGLER_TICK_MILLIS : 0));
                        },
                        leaderThread);
    }

    private void scheduleTick(long delayMillis) {
        var _ = leaderThread.schedule(this::tick, delayMillis, TimeUnit.MILLISECONDS);
    }
}
