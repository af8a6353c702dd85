package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.ViewChange;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.DiskStanding;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.protocol.stream.StreamName;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViewRationTest {
    private static final long SECOND = 1_000_000_000;

    private final ViewRation ration = new ViewRation(0);

    @Test
    void aClusterOfFullSizeGetsANewSlotTableAtOnce() {
        assertThat(sent(160, StreamName.SLOTS, 0)).isEqualTo(160);
    }

    @Test
    void thousandsOfNodesGetItOverSecondsAndThoseThatHaveItAreStillAnswered() {
        long eachSecond = Math.ceilDiv(ViewRation.ENTRIES_A_SECOND, StreamName.SLOTS);

        assertThat(sent(5_000, StreamName.SLOTS, 60 * SECOND)).isEqualTo(eachSecond);
        assertThat(sent(5_000, 10, 60 * SECOND)).isEqualTo(5_000);
        assertThat(sent(5_000, StreamName.SLOTS, 61 * SECOND)).isBetween(eachSecond - 1, eachSecond);
    }

    private long sent(int nodes, int slots, long nowNanos) {
        ClusterView view = new ClusterView(UUID.randomUUID(), 1, List.of(), Collections.nCopies(slots, NodeList.of(1)));
        RegistryReply pulse = new RegistryReply.Pulse(
                0,
                0,
                0,
                List.of(),
                null,
                ViewChange.whole(view),
                NodeList.EMPTY,
                WitnessSet.NONE,
                List.of(),
                0,
                0,
                DiskStanding.ADMITTED,
                ClusterVersion.FOURTH,
                FeedSetting.NEVER);
        return IntStream.range(0, nodes)
                .filter(_ -> ration.admit(pulse, nowNanos) instanceof RegistryReply.Pulse)
                .count();
    }
}
