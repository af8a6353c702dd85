package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;

import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.server.inspect.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaitingListTest {
    /** A status from during the cut stands for that of nodes whose other loops are still cut apart. */
    @Test
    void aStreamWaitsForAReportedCutOnlyIfItsOwnLinkIsCut() throws Exception {
        try (TestCluster cluster = new TestCluster("waiting-list", 3)) {
            cluster.appendToEach(List.of("s"));
            cluster.wave("", 3);
            var stream = new StreamEntry(
                    StreamName.of("s"), cluster.blocking.describe("s").record());
            cluster.local.process("node-1").kill();
            cluster.local.faults().cutFromNodes(cluster.local.process("node-2"));
            var append = cluster.client.append("s", TestCluster.oneEvent());
            List<ClusterStatus> statuses = new ArrayList<>();
            eventually("the death and the cut are reported", () -> {
                statuses.add(cluster.status());
                return statuses.getLast().nodes().stream()
                                .allMatch(node -> (node.info().state() == NodeInfo.State.DOWN)
                                        == node.info().name().equals("node-1"))
                        && statuses.getLast().waiting() == 1
                        && awaited(cluster, statuses.getLast(), stream).size() > 1;
            });

            cluster.local.faults().healAll();
            append.join();

            eventually(
                    "it waits for nobody",
                    () -> awaited(cluster, statuses.getLast(), stream).isEmpty());
        }
    }

    private static List<String> awaited(TestCluster cluster, ClusterStatus status, StreamEntry stream) {
        return ReplicaReport.awaited(
                status,
                stream.record(),
                ReplicaReport.inspectAll(cluster.client, status, stream).join());
    }
}
