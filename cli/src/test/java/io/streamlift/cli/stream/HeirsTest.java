package io.streamlift.cli.stream;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.ClusterStatus.NodeStatus;
import io.streamlift.protocol.registry.Readiness;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeirsTest {
    @Test
    void aFullNodeIsGivenNoCopyEvenIfItsMachineHeldTheStream() {
        NodeStatus sound = node(3, "n2", NodeInfo.State.UP, Readiness.READY);
        List<NodeStatus> nodes = List.of(
                node(1, "n1", NodeInfo.State.RETIRED, Readiness.READY),
                node(2, "n1", NodeInfo.State.UP, Readiness.FULL),
                sound);
        var status = new ClusterStatus(new UUID(1, 1), 1, 0, nodes, List.of(), List.of(1L), 0, 0, 0, 0, 1);
        var stream = new StreamEntry(StreamName.of("s"), new StreamRecord(1, NodeList.of(1), NodeList.EMPTY));

        assertThat(Heirs.of(status, stream, NodeList.EMPTY)).isEqualTo(sound.info());
    }

    @Test
    void aStreamGoesToTheMachineThatLedItAndOthersAreSpread() {
        List<NodeStatus> nodes = List.of(
                node(1, "n1", NodeInfo.State.RETIRED, Readiness.READY),
                node(2, "n2", NodeInfo.State.RETIRED, Readiness.READY),
                node(3, "gone", NodeInfo.State.RETIRED, Readiness.READY),
                node(4, "n1", NodeInfo.State.UP, Readiness.READY),
                node(5, "n2", NodeInfo.State.UP, Readiness.READY));
        var status = new ClusterStatus(new UUID(1, 1), 1, 0, nodes, List.of(), List.of(1L), 0, 0, 0, 0, 1);

        assertThat(heirOf(status, "s", 1, 2)).isEqualTo("n1");
        assertThat(heirOf(status, "s", 2, 1)).isEqualTo("n2");
        assertThat(IntStream.range(0, 100)
                        .filter(i -> heirOf(status, "s" + i, 3).equals("n1"))
                        .count())
                .isBetween(35L, 65L);
    }

    @Test
    void aNodeThatAwaitsTestimonyIsTheLastChoice() {
        List<NodeStatus> nodes = List.of(
                node(1, "n1", NodeInfo.State.RETIRED, Readiness.READY),
                node(2, "n1", NodeInfo.State.UP, Readiness.UNPROVEN),
                node(3, "n2", NodeInfo.State.UP, Readiness.READY));
        var status = new ClusterStatus(new UUID(1, 1), 1, 0, nodes, List.of(), List.of(1L), 0, 0, 0, 0, 1);

        assertThat(heirOf(status, "s", 1)).isEqualTo("n2");
    }

    private static String heirOf(ClusterStatus status, String stream, int... quorum) {
        var entry = new StreamEntry(StreamName.of(stream), new StreamRecord(1, NodeList.of(quorum), NodeList.EMPTY));
        return requireNonNull(Heirs.of(status, entry, NodeList.EMPTY)).name();
    }

    private static NodeStatus node(int id, String name, NodeInfo.State state, Readiness readiness) {
        return new NodeStatus(
                new NodeInfo(id, name, "zone", "", "", state),
                new UUID(0, id),
                false,
                readiness,
                readiness != Readiness.FULL,
                readiness == Readiness.UNPROVEN,
                NodeList.EMPTY,
                NodeList.EMPTY,
                0,
                0,
                0,
                0,
                0,
                0);
    }
}
