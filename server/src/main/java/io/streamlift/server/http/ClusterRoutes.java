package io.streamlift.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.streamlift.client.Admin;
import io.streamlift.client.ClusterReport;
import io.streamlift.client.StreamliftClient;
import io.streamlift.feed.GroupStatus;
import io.streamlift.gateway.access.Caller;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.mirror.StoredReport;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.ClusterVersions;
import io.streamlift.protocol.registry.GoodBackup;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.Ticket;
import io.streamlift.protocol.registry.Timeline;
import io.streamlift.protocol.registry.VouchAdvice;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.server.metrics.ClusterMetrics;
import io.streamlift.server.metrics.Exposition;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Waves, and the state of the cluster. */
record ClusterRoutes(StreamliftClient client, ApiRequest request, Caller caller) {
    /** Leaves time for the registry to elect a leader. */
    private static final Duration DEADLINE = Duration.ofSeconds(8);

    private static final Duration FEED_DEADLINE = Duration.ofSeconds(3);

    /** More names than this could not fit in the 8 KiB that the registry takes. */
    private static final int MAX_ONTO = 8 << 10;

    CompletableFuture<Reply> startWave() {
        WaveSpec spec = Json.parse(request.body(), ClusterRoutes::readSpec);
        caller.require(Right.OPERATE, spec.selection().prefix());
        return askForWave(admin(), new AdminRequest.StartWave(UUID.randomUUID(), caller.own(spec)));
    }

    CompletableFuture<Reply> onWave(String id, LongFunction<AdminRequest> action) {
        return withWave(id, (admin, wave) -> askForWave(admin, action.apply(wave)));
    }

    CompletableFuture<Reply> waveAppends(String id) {
        return withWave(
                id,
                (admin, wave) -> admin.waveAppends(wave)
                        .thenApply(appends -> Reply.json(out -> {
                            out.writeNumberProperty("sampled", appends.sampled());
                            Double share = appends.shareAtGoal();
                            if (share != null) {
                                out.writeNumberProperty("share_at_goal", share.doubleValue());
                            }
                        })));
    }

    private CompletableFuture<Reply> withWave(String id, BiFunction<Admin, Long, CompletableFuture<Reply>> action) {
        if (!id.matches("[0-9]{1,18}")) {
            throw ApiException.notFound("there is no wave '" + id + "'");
        }
        long wave = Long.parseLong(id);
        Admin admin = admin();
        CompletableFuture<?> allowed = caller.isClusterOperator()
                ? CompletableFuture.completedFuture(true)
                : admin.wave(wave).thenAccept(caller::require);
        return allowed.thenCompose(_ -> action.apply(admin, wave));
    }

    private CompletableFuture<Reply> askForWave(Admin admin, AdminRequest asked) {
        AdminRequest own = asked instanceof AdminRequest.Sequenced change ? caller.own(Ticket.NONE, change) : asked;
        return admin.send(own, RegistryReply.Wave.class).thenApply(wave -> toReply(wave.status()));
    }

    CompletableFuture<Reply> listWaves() {
        return admin().waves()
                .thenApply(waves -> waves.stream().filter(caller::mayAdminister).toList())
                .thenApplyAsync(
                        waves -> Reply.json(out -> Json.objects(out, "waves", waves, ClusterRoutes::writeWave)),
                        request.thread());
    }

    CompletableFuture<Reply> status() {
        CompletableFuture<ClusterReport> reported = admin().report();
        return admin().versions()
                .thenCompose(versions -> nearlyFull(versions)
                        .thenCompose(nearlyFull -> reported.thenCombineAsync(
                                admin().maintenance(),
                                (report, maintenance) ->
                                        Reply.json(out -> writeCluster(report, versions, maintenance, nearlyFull, out)),
                                request.thread())));
    }

    private CompletableFuture<NodeList> nearlyFull(ClusterVersions versions) {
        return versions.cluster() < ClusterVersion.FIFTH
                ? CompletableFuture.completedFuture(NodeList.EMPTY)
                : admin().send(new AdminRequest.ListNearlyFull(), RegistryReply.NearlyFull.class)
                        .thenApply(RegistryReply.NearlyFull::nodes);
    }

    CompletableFuture<Reply> beginMaintenance(String node) {
        caller.requireClusterOperator();
        return setMaintenance(node, Json.parse(request.body(), ClusterRoutes::readSeconds));
    }

    CompletableFuture<Reply> endMaintenance(String node) {
        caller.requireClusterOperator();
        return setMaintenance(node, 0);
    }

    private CompletableFuture<Reply> setMaintenance(String node, long seconds) {
        return admin().setMaintenance(node, Duration.ofSeconds(seconds))
                .thenApply(_ -> Reply.json(out -> out.writeNumberProperty("maintenance_seconds_left", seconds)));
    }

    private static long readSeconds(JsonInput in) {
        long seconds = 0;
        in.beginObject("the body");
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            if (!field.equals("seconds")) {
                throw in.unknownField();
            }
            seconds = in.number(1, AdminRequest.SetMaintenance.MAX_MILLIS / 1000);
        }
        if (seconds == 0) {
            throw ApiException.malformed("a maintenance needs its length in seconds");
        }
        return seconds;
    }

    CompletableFuture<Reply> activity() {
        caller.requireClusterOperator();
        int seconds = (int) request.number("seconds", 1, 86_400, 600);
        return admin().activity(seconds)
                .thenCombineAsync(
                        admin().send(new AdminRequest.CountPastMoves(seconds), RegistryReply.PastMoves.class),
                        (timeline, moves) -> Reply.json(out -> writeTimeline(timeline, moves, out)),
                        request.thread());
    }

    CompletableFuture<Reply> metrics() {
        CompletableFuture<Optional<List<GroupStatus>>> groups = feedGroups();
        CompletableFuture<Optional<MirrorReport>> mirror = mirrorReport();
        CompletableFuture<ClusterReport> report = admin().report();
        CompletableFuture<List<WaveStatus>> waves = admin().waves();
        CompletableFuture<ClusterVersions> versions = admin().versions();
        CompletableFuture<List<GoodBackup>> backups = admin().backups();
        return CompletableFuture.allOf(report, waves, versions, backups, groups, mirror)
                .thenApplyAsync(
                        _ -> ClusterMetrics.of(
                                report.join(),
                                waves.join(),
                                versions.join().cluster(),
                                backups.join().stream()
                                        .filter(caller::mayKnowOf)
                                        .toList(),
                                groups.join(),
                                mirror.join()),
                        request.thread())
                .exceptionally(_ -> ClusterMetrics.unanswered())
                .thenApply(text -> Reply.ok(Exposition.CONTENT_TYPE, text));
    }

    /** Empty if the feed's streams do not answer in time, which must not cost the scrape its other figures. */
    private CompletableFuture<Optional<List<GroupStatus>>> feedGroups() {
        StreamliftClient asker = request.requester().forQuestions(client.withDeadline(FEED_DEADLINE));
        return FeedRoutes.feedOf(asker)
                .thenCompose(feed -> FeedRoutes.groupsKnownTo(caller, asker, feed.setting())
                        .orTimeout(FEED_DEADLINE.toMillis(), TimeUnit.MILLISECONDS))
                .orTimeout(FEED_DEADLINE.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty());
    }

    /** Empty unless this cluster is a standby, and its last report can be read in time. */
    private CompletableFuture<Optional<MirrorReport>> mirrorReport() {
        StreamliftClient asker = client.withDeadline(FEED_DEADLINE);
        return asker.readBackward(Standby.REPORTS.toString(), StreamliftClient.END, 1)
                .thenCompose(last -> last.isEmpty()
                        ? CompletableFuture.completedFuture(Optional.<MirrorReport>empty())
                        : asker.transfer(Standby.REPORTS)
                                .survey()
                                .thenApply(state -> Optional.of(
                                        StoredReport.of(last.getFirst(), state.ages(), System.currentTimeMillis())
                                                .report())))
                .thenApply(report -> report.filter(mirror -> mirror.phase().isMirroring()))
                .exceptionally(_ -> Optional.empty());
    }

    private Admin admin() {
        boolean changes = !request.head().method().equals(HttpMethod.GET);
        return changes
                ? request.adminForChange(client, caller, DEADLINE)
                : client.withDeadline(DEADLINE).admin();
    }

    private static WaveSpec readSpec(JsonInput in) {
        String prefix = null;
        long factor = 0;
        List<String> onto = List.of();
        long cap = 0;
        long finishInSeconds = 0;
        boolean existingOnly = false;
        in.beginObject("the body");
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            switch (field) {
                case "prefix" -> prefix = in.string();
                case "existing_only" -> existingOnly = in.bool();
                case "factor" -> factor = in.number(1, Limits.MAX_FACTOR);
                case "onto" -> onto = in.list(MAX_ONTO, JsonInput::string);
                case "finish_in_seconds" -> finishInSeconds = in.number(0, Integer.MAX_VALUE);
                case "cap_bytes_per_second" -> cap = in.number(0, Long.MAX_VALUE);
                default -> throw in.unknownField();
            }
        }
        if (prefix == null || factor == 0) {
            throw ApiException.malformed("a wave needs a prefix (\"\" for every stream) and a factor");
        }
        return WaveSpec.of(Selection.ofPrefix(prefix), (int) factor)
                .withOnto(onto)
                .withCap(cap)
                .withFinishIn(finishInSeconds * 1_000)
                .withExistingOnly(existingOnly);
    }

    private static Reply toReply(WaveStatus wave) {
        return Reply.json(out -> writeWave(wave, out));
    }

    private static void writeWave(WaveStatus wave, JsonGenerator out) {
        out.writeNumberProperty("id", wave.id());
        out.writeStringProperty("state", lowerCase(wave.state()));
        out.writeNumberProperty("selected", wave.selected());
        out.writeNumberProperty("upgraded", wave.upgraded());
        out.writeNumberProperty("lost", wave.lost());
        out.writeBooleanProperty("counted", wave.counted());
        out.writeStringProperty("obstacle", wave.obstacle());
        out.writeStringProperty("kind", lowerCase(wave.kind()));
        out.writeStringProperty("prefix", wave.spec().selection().prefix());
        out.writeStringProperty("selection", wave.spec().selection().inWords());
        out.writeNumberProperty("factor", wave.spec().factor());
        Json.strings(out, "onto", wave.spec().onto());
        out.writeNumberProperty("cap_bytes_per_second", wave.spec().capBytesPerSecond());
        Json.time(out, "started", wave.startedMillis());
        if (wave.hasEnded()) {
            Json.time(out, "ended", wave.endedMillis());
        }
    }

    private static void writeCluster(
            ClusterReport report,
            ClusterVersions versions,
            RegistryReply.Maintenance maintenance,
            NodeList nearlyFull,
            JsonGenerator out) {
        ClusterStatus status = report.status();
        out.writeStringProperty("cluster", status.cluster().toString());
        out.writeBooleanProperty("healthy", status.isHealthy());
        String vouchAdvice = VouchAdvice.of(status);
        if (vouchAdvice != null) {
            out.writeStringProperty("vouch_advice", vouchAdvice);
        }
        out.writeNumberProperty("cluster_version", versions.cluster());
        out.writeNumberProperty("default_factor", status.defaultFactor());
        out.writeNumberProperty("grace_seconds", status.graceMillis() / 1000);
        out.writeObjectPropertyStart("streams");
        out.writeNumberProperty("total", status.streams());
        out.writeObjectPropertyStart("by_factor");
        for (int i = 0; i < status.streamsByFactor().size(); i++) {
            out.writeNumberProperty(
                    String.valueOf(i + 1), status.streamsByFactor().get(i).longValue());
        }
        out.writeEndObject();
        out.writeNumberProperty("syncing", status.syncing());
        out.writeNumberProperty("degraded", status.degraded());
        out.writeNumberProperty("waiting", status.waiting());
        out.writeNumberProperty("unknown", status.unknown());
        out.writeNumberProperty("unreachable", report.unreachable());
        out.writeNumberProperty("lost", status.lost());
        out.writeEndObject();
        Map<String, VersionRange> ofNodes = byName(versions.nodes());
        Map<String, VersionRange> ofMembers = byName(versions.members());
        Json.objects(out, "nodes", status.nodes(), (node, to) -> {
            writeNode(node, to);
            to.writeBooleanProperty(
                    "disk_nearly_full", nearlyFull.contains(node.info().id()));
            to.writeNumberProperty(
                    "maintenance_seconds_left",
                    maintenance.secondsLeft(node.info().id()));
            to.writeBooleanProperty(
                    "demoted", maintenance.demoted().contains(node.info().id()));
            writeVersions(
                    node.info().state() == NodeInfo.State.RETIRED
                            ? null
                            : ofNodes.get(node.info().name()),
                    to);
        });
        Json.objects(out, "registry", status.members(), (member, to) -> {
            writeMember(member, to);
            writeVersions(ofMembers.get(member.name()), to);
        });
    }

    private static Map<String, VersionRange> byName(List<ClusterVersions.Server> servers) {
        return servers.stream()
                .collect(Collectors.toMap(
                        ClusterVersions.Server::name, ClusterVersions.Server::serves, (_, later) -> later));
    }

    private static void writeVersions(@Nullable VersionRange range, JsonGenerator out) {
        out.writeArrayPropertyStart("versions");
        if (range != null && !range.equals(VersionRange.UNKNOWN)) {
            IntStream.of(range.oldest(), range.newest()).distinct().forEach(out::writeNumber);
        }
        out.writeEndArray();
    }

    private static void writeNode(ClusterStatus.NodeStatus node, JsonGenerator out) {
        out.writeNumberProperty("id", node.info().id());
        out.writeStringProperty("name", node.info().name());
        out.writeStringProperty("zone", node.info().zone());
        out.writeStringProperty("address", node.info().address());
        out.writeStringProperty("http", node.info().http());
        out.writeStringProperty("state", lowerCase(node.info().state()));
        out.writeBooleanProperty("draining", node.draining());
        out.writeBooleanProperty("proven", node.proven());
        out.writeStringProperty("readiness", lowerCase(node.readiness()));
        out.writeNumberProperty("replicas", node.replicas());
        out.writeNumberProperty("leads", node.leads());
        out.writeNumberProperty("used_bytes", node.usedBytes());
        out.writeNumberProperty("free_bytes", node.freeBytes());
    }

    private static void writeMember(ClusterStatus.MemberStatus member, JsonGenerator out) {
        out.writeStringProperty("name", member.name());
        out.writeStringProperty("address", member.address());
        out.writeBooleanProperty("leader", member.leader());
        out.writeBooleanProperty("up", member.up());
    }

    private static void writeTimeline(Timeline timeline, RegistryReply.PastMoves moves, JsonGenerator out) {
        Json.time(out, "time", timeline.nowMillis());
        out.writeNumberProperty("step_seconds", timeline.stepMillis() / 1000);
        Json.objects(out, "points", timeline.points(), (point, to) -> writePoint(point, moves, to));
        Json.objects(out, "nodes", timeline.loads(), ClusterRoutes::writeLoad);
    }

    private static void writePoint(Timeline.Point point, RegistryReply.PastMoves past, JsonGenerator out) {
        Json.time(out, "time", point.endMillis());
        out.writeNumberProperty("appends", point.appends());
        out.writeNumberProperty("turned_away", point.turnedAway());
        out.writeNumberProperty("p50_ms", point.p50Micros() / 1e3);
        out.writeNumberProperty("p99_ms", point.p99Micros() / 1e3);
        out.writeObjectPropertyStart("upgraded");
        point.waves().forEach(wave -> out.writeNumberProperty(Long.toString(wave.wave()), wave.upgraded()));
        out.writeEndObject();
        out.writeObjectPropertyStart("moved");
        RegistryReply.Moves moves = past.byEndMillis().get(point.endMillis());
        if (moves != null) {
            moves.byWave().forEach((wave, moved) -> out.writeNumberProperty(Long.toString(wave), moved));
        }
        out.writeEndObject();
    }

    private static void writeLoad(Timeline.Load load, JsonGenerator out) {
        out.writeNumberProperty("id", load.node());
        out.writeNumberProperty("appends_per_second", load.appendsPerSecond());
        out.writeNumberProperty("p99_ms", load.p99Micros() / 1e3);
        out.writeNumberProperty("copied_bytes_per_second", load.copiedBytesPerSecond());
    }

    private static String lowerCase(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
