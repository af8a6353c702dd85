package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.NodeInfo;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** What an operator sees of a stream that needs the disk of a node which was retired by force, and how it goes on. */
class RetiredDiskTest {
    @Test
    void theStreamIsListedAsWaitingAndIsRecoveredWithAllThatAreLost() throws Exception {
        try (TestCluster cluster = new TestCluster("retired-disk", 4)) {
            cluster.appendToEach(List.of("chat/1"));
            cluster.wave("chat/", 3, "node-1", "node-2", "node-3");
            LocalProcess crashed = cluster.local.process("node-2");
            LocalProcess retired = cluster.local.process("node-3");
            // A frozen node cannot tell the registry that it no longer counts on the other.
            crashed.pause();
            retired.kill();
            crashed.kill();
            eventually("it waits", () -> cluster.status().waiting() == 1);

            cluster.cli("node retire node-3 --force").succeeded();
            crashed.start();

            eventually(
                    "it waits for the retired disk",
                    () -> cluster.cli("stream list --waiting").out().contains("waits for node-3"));
            assertThat(cluster.status().lost()).isZero();
            eventually(
                    "it is recovered",
                    () -> cluster.cli("stream recover --all --accept-data-loss --from-dir "
                                    + retired.dataDir().resolve("node"))
                            .out()
                            .contains("chat/1 is recovered"));
            cluster.appendToEach(List.of("chat/1"));
            assertThat(cluster.readAll("chat/1")).hasSize(2);
        }
    }

    @Test
    void aNodeThatWasDrainedAtFactorOneIsRetiredOnceTheWatchHasEnded() throws Exception {
        try (TestCluster cluster = new TestCluster("retired-drained", 3)) {
            cluster.appendToEach(List.of("chat/1"));
            LocalProcess owner = cluster.homeOf("chat/1");

            cluster.cli("node drain " + owner.name() + " --watch").succeeded();
            owner.stop();
            cluster.cli("node retire " + owner.name()).succeeded();

            assertThat(cluster.readAll("chat/1")).hasSize(1);
        }
    }

    @Test
    void aStreamWhoseBestCopyIsOnADrainedNodeIsRecoveredOntoAnother() throws Exception {
        try (TestCluster cluster = new TestCluster("retired-beside-drained", 4)) {
            cluster.appendToEach(List.of("chat/1"));
            cluster.wave("chat/", 2, "node-1", "node-2");
            eventually(
                    "the old copies are dropped",
                    () -> cluster.status().nodes().stream().allMatch(node -> node.toDrop() == 0));
            cluster.local.process("node-2").stop();
            cluster.cli("node retire node-2 --force --accept-data-loss").succeeded();
            cluster.cli("node drain node-1").succeeded();

            assertThat(cluster.json("stream recover chat/1 --accept-data-loss")
                            .get("node")
                            .asString())
                    .isIn("node-3", "node-4");
            assertThat(cluster.readAll("chat/1")).hasSize(1);
        }
    }

    /** As when every node waits at its start for a witness that is gone. */
    @Test
    void aNodeIsRetiredThoughNoNodeServes() throws Exception {
        try (TestCluster cluster = new TestCluster("retired-unaided", 3)) {
            cluster.local.kill(cluster.local.nodes());
            String members =
                    cluster.local.registry().stream().map(LocalProcess::address).collect(Collectors.joining(","));

            cluster.cli("node retire node-3 --force --registry " + members).succeeded();

            cluster.local.start(cluster.local.nodes().subList(0, 2));
            eventually(
                    "it is retired",
                    () -> cluster.status().nodes().stream()
                            .anyMatch(node -> node.info().name().equals("node-3")
                                    && node.info().state() == NodeInfo.State.RETIRED));
        }
    }
}
