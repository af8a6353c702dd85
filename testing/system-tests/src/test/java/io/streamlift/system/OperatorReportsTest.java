package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static io.streamlift.system.TestCluster.names;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What the command line tells an operator of a wave and of a node's maintenance. */
class OperatorReportsTest {
    @Test
    void aDryRunMeasuresThousandsOfStreamsAndTheStatusGivesTheShareOfAppends() throws Exception {
        try (TestCluster cluster = new TestCluster("operator-reports", 3)) {
            List<String> streams = names("chat/", 2_500);
            cluster.appendToEach(streams);
            JsonNode whole = cluster.json("wave start --prefix chat/ --factor 3 --dry-run");
            assertThat(whole.get("bytes_measured").asBoolean()).isTrue();
            assertThat(whole.get("bytes").asLong()).isBetween(2_500L * 2 * 16, 2_500L * 2 * 400);
            long byNode = cluster.local.nodes().stream()
                    .mapToLong(node -> cluster.json("wave start --on " + node.name() + " --factor 3 --dry-run")
                            .get("bytes")
                            .asLong())
                    .sum();
            assertThat(byNode).isEqualTo(whole.get("bytes").asLong());

            List<String> busy = streams.stream().sorted().toList().subList(2_470, 2_500);
            for (int round = 0; round < 20; round++) {
                cluster.appendToEach(busy);
            }
            String wave = cluster.json("wave start --prefix chat/ --factor 3 --cap 0.01")
                    .get("id")
                    .asString();
            eventually("the busy streams have moved", () -> {
                cluster.appendToEach(busy);
                return cluster.cli("wave status " + wave).succeeded().out().contains("which take 100% of the appends");
            });
            assertThat(cluster.json("wave status " + wave).get("upgraded").asInt())
                    .isLessThan(1_250);
        }
    }

    @Test
    void maintenanceIsShownUntilItIsEnded() throws Exception {
        try (TestCluster cluster = new TestCluster("maintenance", 3)) {
            cluster.cli("node maintenance node-2 --for 30m").succeeded();
            assertThat(cluster.cli("node list").succeeded().out().lines())
                    .filteredOn(line -> line.contains("in maintenance for"))
                    .singleElement()
                    .asString()
                    .contains("node-2");
            cluster.cli("node maintenance node-2 --for 2d").failedSaying("a day at most");
            cluster.cli("node maintenance nobody --for 1m").failedSaying("nobody");
            cluster.cli("node maintenance node-2").failedSaying("--for or --end");

            cluster.cli("node maintenance node-2 --end").succeeded();
            assertThat(cluster.cli("node list").succeeded().out()).doesNotContain("maintenance");
        }
    }
}
