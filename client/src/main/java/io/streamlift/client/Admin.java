package io.streamlift.client;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Secret;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.access.TokenLimits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.ClusterVersions;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.GoodBackup;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.RestartSafety;
import io.streamlift.protocol.registry.RequestLimits;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.registry.Timeline;
import io.streamlift.protocol.registry.WaveEstimate;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * What an operator asks of the registry. A request that it turns down fails with {@link ErrorCode#INVALID} and a
 * sentence to show; a change that it never answered, with {@link ErrorCode#UNKNOWN}, and a question with {@link ErrorCode#REFUSED}.
 * To wait for a result, give the future
 * to {@link BlockingClient#await}.
 */
public final class Admin {
    private static final long POLL_MILLIS = 100;

    /** A node hears of a probe with one heartbeat and reports with the next, so this leaves room for several. */
    private static final int PROBE_POLLS = 30;

    private final StreamliftClient client;
    private final UnaryOperator<AdminRequest> amend;

    Admin(StreamliftClient client) {
        this(client, UnaryOperator.identity());
    }

    /** Each request passes through {@code amend} before it is sent. */
    Admin(StreamliftClient client, UnaryOperator<AdminRequest> amend) {
        this.client = client;
        this.amend = amend;
    }

    public CompletableFuture<ClusterStatus> status() {
        return send(new AdminRequest.Status(), RegistryReply.Cluster.class).thenApply(RegistryReply.Cluster::status);
    }

    /** The {@link #status}, and how many streams are unreachable. */
    public CompletableFuture<ClusterReport> report() {
        return status().thenCompose(status -> {
            long most = status.waiting() + status.unknown();
            // The count is from a moment later than the status, and must not contradict it.
            return most == 0
                    ? CompletableFuture.completedFuture(new ClusterReport(status, 0))
                    : send(new AdminRequest.CountUnreachable(), RegistryReply.Unreachable.class)
                            .thenApply(count -> new ClusterReport(
                                    status, Math.min(most, Math.max(status.unknown(), count.streams()))));
        });
    }

    /** The cluster's version, and those that its servers serve. */
    public CompletableFuture<ClusterVersions> versions() {
        return send(new AdminRequest.GetVersions(), RegistryReply.Versions.class)
                .thenApply(RegistryReply.Versions::versions);
    }

    /** How many of the last seconds' appends to the wave's streams went to those that have reached its goal. */
    public CompletableFuture<RegistryReply.WaveAppends> waveAppends(long id) {
        return send(new AdminRequest.GetWaveAppends(id), RegistryReply.WaveAppends.class);
    }

    /** Append latency and the progress of waves over that time, at most a day, and each node's load. */
    public CompletableFuture<Timeline> activity(int seconds) {
        return send(new AdminRequest.GetActivity(seconds), RegistryReply.Recent.class)
                .thenApply(RegistryReply.Recent::timeline);
    }

    public RetentionDefaults retentionDefaults() {
        return new RetentionDefaults(this);
    }

    /** The prefixes that have a default factor of their own, as far as the client may operate on them. */
    public CompletableFuture<List<FactorDefault>> factorDefaults() {
        return send(new AdminRequest.ListFactorDefaults(), RegistryReply.FactorDefaults.class)
                .thenApply(RegistryReply.FactorDefaults::defaults);
    }

    /** Sets the factor of new streams under the prefix, or removes it with {@link FactorDefault#INHERIT}. */
    public CompletableFuture<Void> setFactorDefault(String prefix, int factor) {
        return send(new AdminRequest.SetFactorDefault(new FactorDefault(prefix, factor, 0)), RegistryReply.Done.class)
                .thenAccept(done -> {});
    }

    /** Up to 1,000 entries of the audit trail that follow the one with that number, or with {@link AdminRequest.ListAudit#LATEST} the newest. */
    public CompletableFuture<RegistryReply.Audit> audit(long after, int limit) {
        return send(new AdminRequest.ListAudit(after, limit), RegistryReply.Audit.class);
    }

    /** Tells the cluster's metrics that a part of a backup has ended well. */
    public CompletableFuture<Void> reportBackup(GoodBackup backup, int part, int parts) {
        return send(new AdminRequest.ReportBackup(backup, part, parts), RegistryReply.Done.class)
                .thenAccept(done -> {});
    }

    /** The last good backup of each kind and prefix. */
    public CompletableFuture<List<GoodBackup>> backups() {
        return send(new AdminRequest.ListBackups(), RegistryReply.Backups.class)
                .thenApply(RegistryReply.Backups::latest);
    }

    public CompletableFuture<WaveStatus> startWave(WaveSpec spec) {
        return sendForWave(new AdminRequest.StartWave(UUID.randomUUID(), spec));
    }

    /** Works out what a wave would move, and changes nothing. */
    public CompletableFuture<WaveEstimate> dryRun(WaveSpec spec) {
        CompletableFuture<WaveEstimate> result = new CompletableFuture<>();
        estimateFrom(new AdminRequest.DryRun(spec, null), WaveEstimate.NOTHING, result);
        return result;
    }

    public CompletableFuture<WaveStatus> wave(long id) {
        return sendForWave(new AdminRequest.GetWave(id));
    }

    /** Every wave, oldest first. */
    public CompletableFuture<List<WaveStatus>> waves() {
        return send(new AdminRequest.ListWaves(), RegistryReply.Waves.class).thenApply(RegistryReply.Waves::waves);
    }

    public CompletableFuture<WaveStatus> pauseWave(long id) {
        return sendForWave(new AdminRequest.PauseWave(id));
    }

    public CompletableFuture<WaveStatus> resumeWave(long id) {
        return sendForWave(new AdminRequest.ResumeWave(id));
    }

    public CompletableFuture<WaveStatus> cancelWave(long id) {
        return sendForWave(new AdminRequest.CancelWave(id));
    }

    /**
     * Completes when the wave has ended, in any way, however long that takes, and shows its status ten times a second
     * until then. Cancelling the future stops the watching, not the wave.
     */
    public CompletableFuture<WaveStatus> awaitWave(long id, Consumer<WaveStatus> progress) {
        CompletableFuture<WaveStatus> result = new CompletableFuture<>();
        watch(id, progress, result);
        return result;
    }

    /** Starts a wave that moves everything off a node. A cap of 0 is none. */
    public CompletableFuture<WaveStatus> drain(String node, long capBytesPerSecond) {
        return sendForWave(new AdminRequest.Drain(UUID.randomUUID(), node, capBytesPerSecond));
    }

    /** Takes a drain back, whether or not it has ended. A {@link #rebalance} then gives the node its share again. */
    public CompletableFuture<Void> undrain(String node) {
        return send(new AdminRequest.Undrain(node), RegistryReply.Done.class).thenAccept(done -> {});
    }

    /** Has a node hand over its leads, and puts off the repair of its streams, for that long from now. Zero ends it. */
    public CompletableFuture<String> setMaintenance(String node, Duration duration) {
        return send(new AdminRequest.SetMaintenance(node, duration.toMillis()), RegistryReply.Done.class)
                .thenApply(RegistryReply.Done::message);
    }

    /** The nodes that are in maintenance or demoted. */
    public CompletableFuture<RegistryReply.Maintenance> maintenance() {
        return send(new AdminRequest.ListMaintenance(), RegistryReply.Maintenance.class);
    }

    /** Starts a wave that spreads the streams over all nodes. A cap of 0 is none. */
    public CompletableFuture<WaveStatus> rebalance(long capBytesPerSecond) {
        return sendForWave(new AdminRequest.Rebalance(UUID.randomUUID(), capBytesPerSecond));
    }

    /**
     * Says what stopping the node would do to its streams. It goes only by reports that its peers make after this call,
     * so it takes about a second, or three if one of them is silent.
     */
    public CompletableFuture<RestartSafety> checkRestart(String node) {
        CompletableFuture<RestartSafety> result = new CompletableFuture<>();
        continueWith(
                send(new AdminRequest.ProbePeers(node), RegistryReply.Probe.class),
                result,
                probe -> awaitReports(new AdminRequest.CheckRestart(node, probe.number()), PROBE_POLLS, result));
        return result;
    }

    /** Creates those of the streams that do not exist, and gives the names of the others. After a retry, those may include its own. */
    public CompletableFuture<Set<StreamName>> createStreams(List<NewStream> streams) {
        return send(new AdminRequest.CreateStreams(streams), RegistryReply.Streams.class)
                .thenApply(Admin::namesIn);
    }

    /** Gives those of the streams whose metadata is in the registry. */
    public CompletableFuture<Set<StreamName>> findMetadata(List<StreamName> streams) {
        return send(new AdminRequest.FindMetadata(streams), RegistryReply.Streams.class)
                .thenApply(Admin::namesIn);
    }

    /** Makes a token. The cluster never learns its secret, so this is the only time that it can be had. */
    public CompletableFuture<Token> createToken(String name, List<Grant> grants) {
        return createToken(name, grants, Duration.ZERO);
    }

    /** The same, for a token that expires so long from now, or with zero never. Any other time needs cluster version 4. */
    public CompletableFuture<Token> createToken(String name, List<Grant> grants, Duration lifetime) {
        Secret secret = Secret.random();
        return send(
                        new AdminRequest.CreateToken(
                                name,
                                List.copyOf(grants),
                                secret.digest(),
                                lifetime.compareTo(Duration.ZERO) > 0
                                        ? Math.max(1, lifetime.toMillis())
                                        : lifetime.toMillis()),
                        RegistryReply.Tokens.class)
                .thenApply(reply -> new Token(reply.tokens().get(0).id(), secret));
    }

    /** Changes what a token may use of each node, from about a second later. */
    public CompletableFuture<TokenInfo> limitToken(long id, TokenLimits.Change change) {
        return send(new AdminRequest.LimitToken(id, change), RegistryReply.Tokens.class)
                .thenApply(reply -> reply.tokens().get(0));
    }

    /** Oldest first, with those revoked lately. */
    public CompletableFuture<List<TokenInfo>> tokens() {
        return send(new AdminRequest.ListTokens(0), RegistryReply.Tokens.class).thenApply(RegistryReply.Tokens::tokens);
    }

    /**
     * Completes once at least half of the nodes hold the revocation. The others end the token's connections and tails within
     * about half a second, or within 60 s if they are cut off. After {@code UNKNOWN}, repeat it.
     */
    public CompletableFuture<TokenInfo> revokeToken(long id) {
        return send(new AdminRequest.RevokeToken(id), RegistryReply.Tokens.class)
                .thenApply(reply -> reply.tokens().get(0));
    }

    /** Sends any request, and completes with the kind of reply that its documentation names. */
    public <R extends RegistryReply> CompletableFuture<R> send(AdminRequest request, Class<R> replyType) {
        String problem;
        try {
            problem = RequestLimits.problemWith(request);
        } catch (IllegalArgumentException e) {
            // Found here, it fails this request. Found while a batch is being encoded, it would stop the client.
            problem = "cannot send " + request;
        }
        if (problem != null) {
            return CompletableFuture.failedFuture(new StreamliftException(ErrorCode.INVALID, problem));
        }
        return client.call(
                (core, timeout, to) -> core.administer(amend.apply(request), timeout, to),
                answer -> Answers.expect(replyType, Answers.toRegistryReply(answer)));
    }

    private static Set<StreamName> namesIn(RegistryReply.Streams reply) {
        return reply.streams().stream().map(StreamEntry::stream).collect(Collectors.toSet());
    }

    private CompletableFuture<WaveStatus> sendForWave(AdminRequest request) {
        return send(request, RegistryReply.Wave.class).thenApply(RegistryReply.Wave::status);
    }

    private void estimateFrom(AdminRequest.DryRun page, WaveEstimate soFar, CompletableFuture<WaveEstimate> result) {
        continueWith(send(page, RegistryReply.Estimate.class), result, reply -> {
            WaveEstimate sum = soFar.plus(reply.page());
            if (reply.resumeAfter() == null) {
                result.complete(sum);
            } else {
                estimateFrom(new AdminRequest.DryRun(page.spec(), reply.resumeAfter()), sum, result);
            }
        });
    }

    private void awaitReports(AdminRequest.CheckRestart check, int pollsLeft, CompletableFuture<RestartSafety> result) {
        continueWith(send(check, RestartSafety.class), result, safety -> {
            if (safety.pending() && pollsLeft > 0) {
                pollLater(() -> awaitReports(check, pollsLeft - 1, result));
            } else {
                result.complete(safety);
            }
        });
    }

    private static void pollLater(Runnable poll) {
        CompletableFuture.delayedExecutor(POLL_MILLIS, TimeUnit.MILLISECONDS).execute(poll);
    }

    private void watch(long id, Consumer<WaveStatus> progress, CompletableFuture<WaveStatus> result) {
        continueWith(wave(id), result, status -> {
            progress.accept(status);
            if (status.hasEnded()) {
                result.complete(status);
            } else {
                pollLater(() -> watch(id, progress, result));
            }
        });
    }

    /** One turn of a loop. Chaining the turns with {@code thenCompose} would keep every one of them in memory. */
    private static <T> void continueWith(CompletableFuture<T> step, CompletableFuture<?> result, Consumer<T> next) {
        step.thenAccept(value -> {
                    if (!result.isDone()) {
                        next.accept(value);
                    }
                })
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
    }
}
