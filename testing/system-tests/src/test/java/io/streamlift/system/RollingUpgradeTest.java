package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.local.Build;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.ClusterStatus;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/**
 * Follows the runbook in docs/upgrades.md under appends: forward, back, forward, and finalize. The newer build is this one, pretending
 * to be the next release. To roll to a real one, name the directory of its jars with {@code -Dstreamlift.test.newerBuild}.
 */
class RollingUpgradeTest {
    private static final Build OLDER = Build.own();
    private static final String NEWER_JARS = System.getProperty("streamlift.test.newerBuild", "");
    private static final Build NEWER = NEWER_JARS.isEmpty()
            ? Build.own("-D" + ClusterVersion.PRETEND_NEXT + "=true")
            : Build.in(Path.of(NEWER_JARS));
    private static final int FROM = ClusterVersion.CURRENT;
    private static final String REFUSAL = "the cluster is at version " + (FROM + 1) + ", ";
    private static final List<String> STREAMS = TestCluster.names("chat/", 30);

    @Test
    void aClusterRollsForwardAndBackWithNoFailedAppendUntilItIsFinalized() throws Exception {
        try (TestCluster cluster = new TestCluster("rolling-upgrade", 3)) {
            LocalProcess member = cluster.local.registry().getLast();
            LocalProcess node = cluster.local.nodes().getLast();
            cluster.appendToEach(STREAMS);
            cluster.wave("chat/", 3);
            cluster.cli("settings --default-factor 3").succeeded();
            AtomicBoolean done = new AtomicBoolean();
            CompletableFuture<Integer> rounds = CompletableFuture.supplyAsync(() -> appendUntil(done, cluster));
            try {
                for (LocalProcess process : cluster.local.registry()) {
                    restart(cluster, process, NEWER);
                }
                restart(cluster, member, OLDER);
                for (LocalProcess process : cluster.local.nodes()) {
                    restart(cluster, process, NEWER);
                }
                cluster.cli("cluster finalize").failedSaying("not been reported by " + member.name() + ".");
                restart(cluster, member, NEWER);
                restart(cluster, node, OLDER);
                cluster.cli("cluster finalize").failedSaying("not been reported by " + node.name() + ".");
                assertThat(cluster.cli("node list").succeeded().out())
                        .contains("at version " + FROM + ". 5 of 6 servers");
                restart(cluster, node, NEWER);

                follow(cluster, "cluster versions", node);
                follow(cluster, "cluster finalize", node);
            } finally {
                done.set(true);
            }

            int appended = 1 + rounds.join();
            assertThat(STREAMS).allMatch(stream -> cluster.readAll(stream).size() == appended);
            assertThat(cluster.json("cluster versions").get("cluster").asInt()).isEqualTo(FROM + 1);
            assertThat(statusByHttp(node))
                    .contains("\"cluster_version\":" + (FROM + 1), "\"versions\":[" + FROM + "," + (FROM + 1) + "]");
            for (LocalProcess process : List.of(node, member)) {
                refusesToGoBack(cluster, process);
            }
        }
    }

    private static void refusesToGoBack(TestCluster cluster, LocalProcess process) throws Exception {
        cluster.expectHalt(process, REFUSAL);
        process.stop();
        process.use(OLDER);
        assertThatThrownBy(process::start).isInstanceOf(IllegalStateException.class);
        assertThat(Files.readString(process.log())).contains(REFUSAL).doesNotContain("damaged");

        process.use(NEWER);
        process.start();
        eventually("the cluster is healthy", () -> cluster.status().isHealthy());
        assertThat(cluster.status().nodes()).as("no disk has been set aside").hasSize(3);
    }

    private static void restart(TestCluster cluster, LocalProcess process, Build build) throws Exception {
        eventually(
                "every member is up",
                () -> cluster.status().members().stream().allMatch(ClusterStatus.MemberStatus::up));
        if (cluster.local.nodes().contains(process)) {
            eventually(
                    "it is safe to restart",
                    () -> cluster.cli("node safe-to-restart " + process.name()).exitCode() == 0);
        }
        process.stop();
        process.use(build);
        process.start();
        eventually("the cluster is healthy", () -> cluster.status().isHealthy());
        if (build.equals(NEWER)) {
            follow(cluster, cluster.local.nodes().contains(process) ? "node list" : "registry members", process);
        }
    }

    private static void follow(TestCluster cluster, String command, LocalProcess process) throws IOException {
        Runbook.run(
                "upgrades.md",
                line -> line.contains(command),
                Map.of("10.0.1.1:7400", cluster.local.nodes().getFirst().address(), "NAME", process.name()));
    }

    /** Fails if any append does. */
    private static int appendUntil(AtomicBoolean done, TestCluster cluster) {
        int rounds = 0;
        for (; !done.get(); rounds++) {
            cluster.appendToEach(STREAMS);
            LockSupport.parkNanos(100_000_000);
        }
        return rounds;
    }

    private static String statusByHttp(LocalProcess node) throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                            HttpRequest.newBuilder(URI.create(node.http() + "/v1/cluster"))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }
}
