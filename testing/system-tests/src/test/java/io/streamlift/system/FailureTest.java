package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static io.streamlift.system.TestCluster.names;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.ClusterStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processes die, freeze, lose touch and lose disks, while people write. */
class FailureTest {
    @Test
    void killingTheLeaderLosesNothingAndItLeadsAgainOnceRestarted() throws Exception {
        try (TestCluster cluster = new TestCluster("kill-leader", 3);
                Load load = new Load(cluster, names("s/", 20))) {
            cluster.wave("s/", 3);
            LocalProcess home = cluster.homeOf("s/0");
            home.kill();
            load.awaitProgress();
            home.start();
            eventually(
                    home + " leads again",
                    () -> cluster.blocking.inspect(home.name(), "s/0").leading());
            load.awaitProgress();
            load.stopAndVerify();
        }
    }

    @Test
    void aStreamWhoseNodeIsCutOffFromTheRegistryAloneIsNotListedAsWaiting() throws Exception {
        try (TestCluster cluster = new TestCluster("cut-from-registry", 2)) {
            cluster.appendToEach(List.of("s"));
            cluster.local.faults().cutFromRegistry(cluster.homeOf("s"));
            eventually("the registry misses the node", () -> cluster.status().waiting() == 1);

            cluster.appendToEach(List.of("s"));

            eventually(
                    "the stream is not listed",
                    () -> cluster.cli("stream list --waiting").succeeded().out().isBlank());
        }
    }

    @Test
    void killingEveryProcessAtOnceLosesNothingAtAnyFactor() throws Exception {
        List<String> streams = new ArrayList<>(names("one/", 10));
        streams.addAll(names("three/", 10));
        try (TestCluster cluster = new TestCluster("kill-all", 3);
                Load load = new Load(cluster, streams)) {
            cluster.wave("three/", 3);
            for (int round = 0; round < 2; round++) {
                cluster.local.kill(cluster.local.processes());
                cluster.local.start(cluster.local.processes());
                load.awaitProgress();
            }
            cluster.wave("one/", 3);
            load.stopAndVerify();
        }
    }

    @Test
    void withTheWholeRegistryStoppedAppendsReadsAndFailoverGoOn() throws Exception {
        List<String> idle = names("s/idle-", 100);
        try (TestCluster cluster = new TestCluster("no-registry", 3);
                Load load = new Load(cluster, names("s/busy-", 20))) {
            cluster.appendToEach(idle);
            cluster.wave("s/", 3);
            LocalProcess home = cluster.homeOf("s/busy-0");
            // Settling follows the promotion that ends the wave.
            for (LocalProcess node : cluster.local.nodes()) {
                for (String stream : idle) {
                    eventually(
                            stream + " settles",
                            () -> cluster.blocking
                                            .inspect(node.name(), stream)
                                            .record()
                                            .factor()
                                    == 3);
                }
            }
            load.awaitProgress();
            cluster.local.kill(cluster.local.registry());
            load.awaitProgress();
            home.kill();
            load.awaitProgress();
            try (StreamliftClient newcomer = cluster.connect()) {
                for (String stream : idle) {
                    assertThat(newcomer.blocking().append(stream, 1, TestCluster.oneEvent()))
                            .isEqualTo(new AppendResult.Appended(1, 2));
                }
            }
            load.stopAndVerify();
        }
    }

    @Test
    void streamsGoOnWhileTheirLeaderIsPausedOrCutOffOrHeardByNobodyOrSlow() throws Exception {
        try (TestCluster cluster = new TestCluster("cut-off", 3);
                Load load = new Load(cluster, names("s/", 20))) {
            cluster.wave("s/", 3);
            LocalProcess home = cluster.homeOf("s/0");
            List<LocalProcess> others = cluster.local.nodes().stream()
                    .filter(node -> !node.equals(home))
                    .toList();
            List<Runnable> faults = List.of(
                    home::pause,
                    () -> cluster.local.faults().partition(home),
                    () -> others.forEach(other -> cluster.local.faults().cutOneWay(home, other)));
            for (Runnable fault : faults) {
                fault.run();
                eventually(
                        "another node leads",
                        () -> others.stream()
                                .anyMatch(other -> cluster.blocking
                                        .inspect(other.name(), "s/0")
                                        .leading()));
                load.awaitProgress();
                home.resume();
                cluster.local.faults().healAll();
                eventually(
                        home + " leads again",
                        () -> others.stream()
                                .noneMatch(other -> cluster.blocking
                                        .inspect(other.name(), "s/0")
                                        .leading()));
                load.awaitProgress();
            }
            cluster.local.faults().slowDisk(home, 0.2);
            load.awaitProgress();
            cluster.local.faults().healAll();
            load.stopAndVerify();
        }
    }

    @Test
    void nodesThatComeBackWithAnEmptyOrAnOldDiskAreReplacedByRepair(@TempDir Path copy) throws Exception {
        try (TestCluster cluster = new TestCluster("disks", 3);
                Load load = new Load(cluster, names("s/", 20))) {
            cluster.wave("s/", 3);
            LocalProcess wiped = cluster.local.process("node-1");
            wiped.kill();
            wiped.wipe();
            wiped.start();
            awaitRepair(cluster, 1);

            LocalProcess rolledBack = cluster.local.process("node-2");
            rolledBack.stop();
            rolledBack.copyDataTo(copy);
            rolledBack.start();
            load.awaitProgress();
            // The copy is known to be old only once a later heartbeat is committed. After a crash, it takes one to
            // say that the node is proven.
            rolledBack.kill();
            rolledBack.start();
            eventually(
                    "the registry has heard from node-2",
                    () -> cluster.status().nodes().stream()
                            .anyMatch(node -> node.info().name().equals(rolledBack.name()) && node.proven()));
            rolledBack.kill();
            rolledBack.restoreDataFrom(copy);
            rolledBack.start();
            awaitRepair(cluster, 2);

            // Only the two repaired copies are left.
            cluster.local.process("node-3").kill();
            load.awaitProgress();
            load.stopAndVerify();
        }
    }

    /** The registry may not yet know that the copy is old. Then the node keeps its id, and must catch up by itself. */
    @Test
    void aNodeWhoseDiskIsPutBackAtOnceHasEveryEventBeforeItCounts(@TempDir Path copy) throws Exception {
        try (TestCluster cluster = new TestCluster("old-disk", 3);
                Load load = new Load(cluster, names("s/", 20))) {
            cluster.wave("s/", 3);
            LocalProcess rolledBack = cluster.local.process("node-2");
            rolledBack.stop();
            rolledBack.copyDataTo(copy);
            rolledBack.start();
            load.awaitProgress();
            rolledBack.kill();
            rolledBack.restoreDataFrom(copy);
            rolledBack.start();
            eventually("the cluster is healthy", () -> cluster.status().isHealthy());

            cluster.local.process("node-3").kill();
            load.awaitProgress();
            load.stopAndVerify();
        }
    }

    @Test
    void aRollingRestartOfEveryProcessFailsNoAppend() throws Exception {
        try (TestCluster cluster = new TestCluster("rolling", 3);
                Load load = new Load(cluster, names("s/", 20))) {
            cluster.wave("s/", 3);
            for (LocalProcess process : cluster.local.processes()) {
                process.stop();
                load.awaitProgress();
                process.start();
            }
            load.stopAndVerify();
        }
    }

    private static void awaitRepair(TestCluster cluster, int retired) throws InterruptedException {
        eventually("every stream has three copies again", () -> {
            ClusterStatus status = cluster.status();
            return status.nodes().stream()
                            .filter(node -> node.info().state() == NodeInfo.State.RETIRED && node.replicas() == 0)
                            .count()
                    == retired;
        });
        assertThat(cluster.status().streamsByFactor().get(2)).isEqualTo(20);
    }
}
