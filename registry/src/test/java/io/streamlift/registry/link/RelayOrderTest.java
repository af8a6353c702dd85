package io.streamlift.registry.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeInfo;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayOrderTest {
    @Test
    void anyThreePeersIncludeOneOfASmallOtherZone() {
        List<NodeInfo> peers = peers(id -> id <= 47 ? "large" : "small");
        for (int turn = 0; turn < 200; turn++) {
            assertThat(new RelayOrder(turn).take(peers, turn, 3)).containsAnyOf("48", "49", "50");
        }
        assertThat(new RelayOrder(1).take(peers, 7, 94)).hasSize(50);
    }

    @Test
    void withoutZonesAFewPeersSpanBothHalvesOfTheIds() {
        for (int turn = 0; turn < 200; turn++) {
            assertThat(new RelayOrder(turn).take(peers(_ -> "only"), turn, 6))
                    .map(address -> Integer.parseInt(address) <= 25)
                    .contains(true, false);
        }
    }

    private static List<NodeInfo> peers(IntFunction<String> zoneOf) {
        return IntStream.rangeClosed(1, 50)
                .mapToObj(id -> new NodeInfo(id, "n" + id, zoneOf.apply(id), String.valueOf(id), "", NodeInfo.State.UP))
                .toList();
    }
}
