package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static io.streamlift.system.TestCluster.names;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.streamlift.local.LocalProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every process is killed under load and loses its shared memory, as when all machines reboot. */
class PowerCutTest {
    private static final String COMMAND = "streamlift cluster vouch";

    private final List<String> replicated = names("three/", 6);
    private final List<String> sole = names("one/", 6);

    @Test
    void theProcessesStartOneAtATimeAndOnlyStreamsAtFactorOneWaitForWitnesses() throws Exception {
        try (TestCluster cluster = new TestCluster("cold-start", 3);
                Load all = new Load(
                        cluster,
                        Stream.concat(replicated.stream(), sole.stream()).toList());
                Load pairs = new Load(cluster, names("two/", 2))) {
            cluster.wave("three/", 3);
            cluster.wave("two/", 2, "node-2", "node-3");
            cluster.wave("one/0", 1, "node-3");
            reboot(cluster, cluster.local.processes());

            LocalProcess first = cluster.local.process("node-3");
            first.launch();
            Stream.of("registry-2", "registry-3", "registry-1")
                    .forEach(name -> cluster.local.process(name).start());
            first.awaitServing();
            cluster.local.process("node-2").start();
            pairs.awaitProgress();
            assertThat(cluster.cli("stream list --waiting").succeeded().out())
                    .containsPattern("one/0 .*witnesses of node-3");

            cluster.local.process("node-1").start();

            all.awaitProgress();
            all.stopAndVerify();
            pairs.stopAndVerify();
            eventually("the cluster is healthy", () -> cluster.status().isHealthy());
        }
    }

    @Test
    void oneVouchBringsBackASecuredClusterThatHasLostANodeAndAMember() throws Exception {
        try (TestCluster cluster = new TestCluster("vouch", 3, true);
                Load load = new Load(
                        cluster,
                        Stream.concat(replicated.stream(), sole.stream()).toList())) {
            cluster.wave("three/", 3);
            cluster.wave("one/", 1, "node-1", "node-2");
            reboot(cluster, cluster.local.processes());
            cluster.local.start(Stream.of("registry-1", "registry-2", "node-1", "node-2")
                    .map(cluster.local::process)
                    .toList());
            for (String name : List.of("registry-1", "registry-2", "node-1", "node-2")) {
                awaitLogged(cluster.local.process(name), COMMAND);
            }
            assertThat(Cli.run("cluster status --dir " + cluster.local.dir())
                            .succeeded()
                            .out())
                    .contains(COMMAND)
                    .doesNotContain("serving");

            // As on a busy machine, the members miss the command's first question.
            cluster.local.registry().forEach(LocalProcess::pause);
            CompletableFuture.delayedExecutor(4, TimeUnit.SECONDS)
                    .execute(() -> cluster.local.registry().forEach(LocalProcess::resume));
            assertThat(cluster.cli("cluster vouch").succeeded().out())
                    .contains("registry-1, registry-2", "node-1, node-2");

            load.awaitProgress();
            assertThat(cluster.status().streamsByFactor()).startsWith(6L, 6L, 0L);
            requireALaterRebootToWait(cluster);
            requireAVouchThroughANode(cluster);
            load.awaitProgress();
            load.stopAndVerify();
        }
    }

    /** The two nodes are each other's only witness, or soon will be. So the one that starts alone cannot be verified. */
    private void requireALaterRebootToWait(TestCluster cluster) throws InterruptedException {
        LocalProcess owner = cluster.homeOf(sole.getFirst());
        reboot(cluster, cluster.local.nodes());
        owner.start();
        awaitLogged(owner, "its streams at factor 1 wait for more of its witnesses");
        assertThat(cluster.cli("node list").succeeded().out()).contains("unproven", COMMAND);
        cluster.local.start(cluster.local.nodes().subList(0, 2));
    }

    /** An operator who reaches only the nodes, with a certificate that the registry would not take. */
    private static void requireAVouchThroughANode(TestCluster cluster) {
        String connect = " --connect " + cluster.local.process("node-1").address() + " --tls "
                + cluster.local.dir().resolve("certs");

        assertThat(Cli.run("cluster vouch" + connect + "/ca.pem").exitCode())
                .as("without any right")
                .isNotZero();
        assertThat(Cli.run("cluster vouch --timeout 90" + connect + "/operator")
                        .succeeded()
                        .out())
                .contains("node-1, node-2");
    }

    private static void reboot(TestCluster cluster, List<LocalProcess> processes) {
        cluster.local.kill(processes);
        processes.forEach(LocalProcess::clearSharedMemory);
    }

    private static void awaitLogged(LocalProcess process, String words) throws InterruptedException {
        eventually(
                process + " logs " + words,
                () -> contentOf(process.log().toFile()).contains(words));
    }
}
