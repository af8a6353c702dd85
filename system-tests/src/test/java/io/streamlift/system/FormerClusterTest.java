package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.stream.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The way on when no copy of the registry is left that has all that its nodes have seen. */
class FormerClusterTest {
    @Test
    void aNewClusterTakesOverEveryStreamFromTheNodesDisks() throws Exception {
        try (TestCluster former = new TestCluster("former", 3)) {
            List<String> streams = new ArrayList<>(TestCluster.names("alone/", 300));
            streams.addAll(TestCluster.names("replicated/", 10));
            former.appendToEach(streams);
            former.appendToEach(streams);
            former.wave("replicated/", 3);
            former.local.process("node-1").stop();
            List<Event> last = TestCluster.oneEvent();
            AppendResult stored = former.blocking.append("replicated/0", last);
            former.client.retention("replicated/0").truncateBefore(1).join();
            List<String> replicated = contents(former, streams.subList(300, 310));
            former.local.process("node-1").start();
            List<String> alone = contents(former, streams.subList(0, 300));
            int epoch = former.json("stream info replicated/0").get("epoch").asInt();
            String recover = "stream recover --all --accept-data-loss --former-cluster "
                    + former.status().cluster()
                    + former.local.nodes().stream()
                            .map(node -> " --from-dir " + node.dataDir().resolve("node"))
                            .collect(Collectors.joining());
            former.local.kill(former.local.registry());

            try (TestCluster heir = new TestCluster("heir", 2)) {
                heir.cli(recover).failedSaying("still running");
                former.local.nodes().forEach(LocalProcess::stop);
                heir.cli(recover).succeeded();

                assertThat(contents(heir, streams.subList(0, 300))).isEqualTo(alone);
                assertThat(contents(heir, streams.subList(300, 310))).isEqualTo(replicated);
                assertThat(heir.json("stream info replicated/0").get("epoch").asInt())
                        .isGreaterThan(epoch);
                assertThat(heir.blocking.append("replicated/0", 2, last))
                        .as("a retry is still known")
                        .isEqualTo(stored);

                heir.appendToEach(List.of("alone/0", "new"));
                heir.cli(recover).succeeded();
                heir.wave("", 2);
                assertThat(heir.readAll("alone/0")).hasSize(3);
            }
        }
    }

    private static List<String> contents(TestCluster cluster, List<String> streams) {
        return streams.stream()
                .flatMap(stream -> cluster.blocking.read(stream, 0, 100).stream()
                        .map(stored -> stream + " " + stored.position() + " " + stored.timeMillis() + " "
                                + stored.event().id()))
                .toList();
    }
}
