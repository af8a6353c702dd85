package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.AppendResult;
import io.streamlift.local.Build;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.Event;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows the runbook in docs/operations/upgrades.md between the jars of the last release and this build. The
 * whole cluster goes forward, back and forward, and is finalized, under load and during one wave. Each test is one
 * step, and goes on where the one before it ended.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RollingUpgradeTest {
    private static final Build NEWER = Build.own();
    private static final int FROM = ClusterVersion.SERVED.oldest();
    private static final String REFUSAL = "the cluster is at version " + (FROM + 1) + ", ";

    /** At this cap the wave would take about an hour. */
    private static final long CAP_BYTES_PER_SECOND = 8 << 10;

    private static final List<String> MOVING = TestCluster.names("moving/", 2_000);
    private static final int MOVING_EVENT_BYTES = 20_000;

    @TempDir
    static Path scratch;

    private static Build older;
    private static TestCluster cluster;
    private static LocalProcess member;
    private static LocalProcess node;
    private static long wave;
    private static SteadyLoad load;

    @BeforeAll
    static void start() throws Exception {
        older = Release.LAST.build(scratch);
        ClusterOptions options =
                ClusterOptions.of(3).withLoops(2).withHeapMib(512).withFaults();
        cluster = new TestCluster("rolling-upgrade", LocalCluster.start(scratch.resolve("cluster"), options, older));
        member = cluster.local.registry().getLast();
        node = cluster.local.nodes().getLast();
        wave = startSlowWave();
        cluster.cli("settings --default-factor 3").succeeded();
        load = new SteadyLoad(cluster, TestCluster.names("chat/", 30));
    }

    @AfterEach
    void noRequestHasFailed() throws ExecutionException {
        load.requireNoFailure();
    }

    @AfterAll
    static void stop() throws ExecutionException {
        try (var _ = cluster) {
            load.close();
        }
    }

    @Test
    @Order(0)
    void itIsNotFinalizedBeforeAnyServerIsUpgraded() {
        cluster.cli("cluster finalize").failedSaying("not been reported by ");
    }

    @Test
    @Order(1)
    void itRollsForwardAndIsNotFinalizedWhileANodeIsOlder() throws Exception {
        // A node goes first, so that it has new requests to pass on to a registry that cannot read them.
        LocalProcess first = cluster.local.nodes().getFirst();
        restart(first, NEWER);
        newRequestsAreRefused();
        roll(allBut(node).stream().filter(each -> !each.equals(first)).toList(), NEWER);
        newRequestsAreRefused();
        cluster.cli("cluster finalize").failedSaying("not been reported by " + node.name() + ".");
        assertThat(cluster.cli("node list").succeeded().out()).contains("at version " + FROM + ". 5 of 6 servers");
        restart(node, NEWER);

        // The older members must find no such command in the log when they come back.
        newRequestsAreRefused();
    }

    @Test
    @Order(2)
    void itRollsBack() throws Exception {
        roll(cluster.local.processes().reversed(), older);
    }

    @Test
    @Order(3)
    void itRollsForwardAgainAndIsNotFinalizedWhileAMemberIsOlder() throws Exception {
        roll(allBut(member), NEWER);
        cluster.cli("cluster finalize").failedSaying("not been reported by " + member.name() + ".");
        restart(member, NEWER);
    }

    @Test
    @Order(4)
    void onceItIsFinalizedThereIsNoWayBack() throws Exception {
        follow("cluster versions", node);
        follow("cluster finalize", node);
        assertThat(cluster.client.admin().audit(0, 1_000).join().entries())
                .filteredOn(entry -> entry.action().equals("cluster.finalize"))
                .singleElement()
                .satisfies(entry -> assertThat(entry.actor().address()).isEqualTo("127.0.0.1"));
        assertThat(cluster.client.view().join().nodes())
                .allSatisfy(each ->
                        assertThat(cluster.client.askVersion(each.id()).join()).isEqualTo(FROM + 1));
        finishWave();

        assertThat(cluster.json("cluster versions").get("cluster").asInt()).isEqualTo(FROM + 1);
        assertThat(statusByHttp())
                .contains("\"cluster_version\":" + (FROM + 1), "\"versions\":[" + FROM + "," + (FROM + 1) + "]");
        refusesToGoBack(node);
        refusesToGoBack(member);
    }

    /** By each node, or by the sender in its place. The load shares these connections, and none may break. */
    private static void newRequestsAreRefused() {
        Long broken = cluster.client.counters().join().get("broken_connections_total");
        NewRequests.requireRefusals(cluster.client);
        assertThat(cluster.client.counters().join()).containsEntry("broken_connections_total", broken);
    }

    private static long startSlowWave() {
        MOVING.stream()
                .map(stream -> cluster.client.waitingForRoom().append(stream, List.of(eventOf(stream))))
                .toList()
                .forEach(result -> assertThat(result.join()).isInstanceOf(AppendResult.Appended.class));
        WaveSpec spec = WaveSpec.of(Selection.ofPrefix("moving/"), 3).withCap(CAP_BYTES_PER_SECOND);
        return cluster.client.admin().startWave(spec).join().id();
    }

    private static void finishWave() throws InterruptedException {
        assertThat(upgraded()).as("the wave outlasts the upgrade").isLessThan(MOVING.size());
        cluster.cli("wave cap " + wave + " 0").succeeded();
        eventually("the wave ends", () -> upgraded() == MOVING.size());
        readsWhole();
    }

    private static void readsWhole() {
        MOVING.stream()
                .gather(Gatherers.mapConcurrent(64, stream -> Map.entry(stream, cluster.blocking.read(stream, 0, 2))))
                .forEach(read -> assertThat(read.getValue())
                        .extracting(stored -> stored.event().data())
                        .containsExactly(eventOf(read.getKey()).data()));
    }

    private static Event eventOf(String stream) {
        byte[] data = new byte[MOVING_EVENT_BYTES];
        new SplittableRandom(stream.hashCode()).nextBytes(data);
        return new Event(UUID.randomUUID(), "test", new byte[0], data, false);
    }

    private static long upgraded() {
        return cluster.client.admin().wave(wave).join().upgraded();
    }

    private static List<LocalProcess> allBut(LocalProcess left) {
        return cluster.local.processes().stream()
                .filter(each -> !each.equals(left))
                .toList();
    }

    /** The wave must go on, and that build must serve all that either has stored. */
    private static void roll(List<LocalProcess> processes, Build build) throws Exception {
        long before = upgraded();
        for (LocalProcess process : processes) {
            restart(process, build);
        }
        eventually("the wave has gone on", () -> upgraded() > before);
        readsWhole();
        assertThat(cluster.status().nodes()).as("no disk has been set aside").hasSize(3);
    }

    private static void refusesToGoBack(LocalProcess process) throws Exception {
        cluster.expectHalt(process, REFUSAL);
        awaitSafeToRestart(process);
        process.kill();
        process.use(older);
        assertThatThrownBy(process::start).isInstanceOf(IllegalStateException.class);
        assertThat(Files.readString(process.log())).contains(REFUSAL).doesNotContain("damaged");

        process.use(NEWER);
        process.start();
        eventually("the cluster is healthy", () -> cluster.status().isHealthy());
        assertThat(cluster.status().nodes()).as("no disk has been set aside").hasSize(3);
    }

    private static void awaitSafeToRestart(LocalProcess process) throws InterruptedException {
        eventually(
                "every member is up",
                () -> cluster.status().members().stream().allMatch(ClusterStatus.MemberStatus::up));
        if (cluster.local.nodes().contains(process)) {
            eventually(
                    "it is safe to restart",
                    () -> cluster.cli("node safe-to-restart --allow-unreplicated " + process.name())
                                    .exitCode()
                            == 0);
        }
    }

    /** The way back begins with a crash, so that the older build has the newer one's journal to replay. */
    private static void restart(LocalProcess process, Build build) throws Exception {
        awaitSafeToRestart(process);
        if (!build.equals(NEWER)) {
            process.kill();
        } else {
            process.stop();
        }
        process.use(build);
        process.start();
        eventually("the cluster is healthy", () -> cluster.status().isHealthy());
        if (build.equals(NEWER)) {
            follow(cluster.local.nodes().contains(process) ? "node list" : "registry members", process);
        }
    }

    private static void follow(String command, LocalProcess process) throws IOException {
        Runbook.run(
                "upgrades.md",
                line -> line.contains(command),
                Map.of("10.0.1.1:7400", cluster.local.nodes().getFirst().address(), "NAME", process.name()));
    }

    private static String statusByHttp() throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                            HttpRequest.newBuilder(URI.create(node.http() + "/v1/cluster"))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }
}
