package io.streamlift.node.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.ClockReport;
import io.streamlift.protocol.registry.DiskStanding;
import io.streamlift.protocol.registry.FirstReleaseEnd;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.protocol.stream.StreamName;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerTableTest {
    @Test
    void aPeerMayBeMetWhileTheOthersAreGoneThrough() {
        List<NodeInfo> nodes = IntStream.rangeClosed(1, 4)
                .mapToObj(id -> new NodeInfo(id, "n" + id, "zone", "n" + id, "http://n" + id, NodeInfo.State.UP))
                .toList();
        var view = new ClusterView(new UUID(1, 1), 1, nodes, Collections.nCopies(StreamName.SLOTS, NodeList.of(1)));
        PeerTable table = new PeerTable(new Membership(new RegistryReply.Booted(
                1,
                1,
                NodeList.EMPTY,
                NodeList.EMPTY,
                view,
                new ClockReport.Aged(ClockReport.startingAt(0), 0),
                WitnessSet.NONE,
                List.of(),
                0,
                DiskStanding.ADMITTED,
                FirstReleaseEnd.NONE,
                0,
                FeedSetting.NEVER)));
        table.get(2).down = true;
        table.get(3).down = false;

        assertThat(table.select(peer -> peer.down && !table.get(4).down)).isEqualTo(NodeList.of(2));
        assertThat(table.all()).map(peer -> peer.id).containsExactly(2, 3, 4);
    }
}
