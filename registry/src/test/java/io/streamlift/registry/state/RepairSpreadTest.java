package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest.SetDefaultFactor;
import io.streamlift.protocol.registry.AdminRequest.SetGracePeriod;
import io.streamlift.protocol.stream.StreamName;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where the replicas of a lost node go, among 140 nodes in three zones. The shares do not depend on how many there are. */
class RepairSpreadTest {
    private final Scene scene = new Scene(140);
    private List<StreamName> streams = List.of();

    @BeforeEach
    void createStreams() {
        scene.pass(1_000);
        scene.ask(new SetDefaultFactor(3));
        scene.ask(new SetGracePeriod(0));
        streams = scene.createAtHome("s", 100_000);
    }

    @ParameterizedTest
    @CsvSource({"1,false", "71,true", "140,false"})
    void noTargetTakesOverTwelvePercentAndZonesStayDistinct(int lost, boolean retired) {
        List<StreamName> hit = on(lost);
        List<NodeList> before = scene.quorums(hit);

        if (retired) {
            scene.retire(lost);
        } else {
            scene.kill(lost);
        }
        scene.settle();

        Map<Integer, Integer> received = new HashMap<>();
        List<NodeList> after = scene.quorums(hit);
        for (int i = 0; i < hit.size(); i++) {
            NodeList old = before.get(i);
            NodeList added = after.get(i).filter(id -> !old.contains(id));
            assertThat(added.size()).isOne();
            assertThat(after.get(i).contains(lost)).isFalse();
            assertThat(scene.node(added.get(0)).zone).isEqualTo(scene.node(lost).zone);
            received.merge(added.get(0), 1, Integer::sum);
        }
        assertThat((double) Collections.max(received.values()) / hit.size()).isLessThanOrEqualTo(0.12);
        assertThat(mostPeers()).isLessThanOrEqualTo(28);
    }

    @Test
    void peersStayFewWhenOneNeighbourAfterAnotherIsLost() {
        IntStream.range(60, 72).forEach(lost -> {
            scene.retire(lost);
            scene.settle();
        });

        assertThat(scene.status().degraded()).isZero();
        assertThat(mostPeers()).isLessThanOrEqualTo(48);
    }

    @Test
    void aMachineWithANewDiskGetsItsOwnReplicasBack() {
        List<StreamName> hit = on(71);

        scene.kill(71);
        Scene.Node successor = scene.add("n71", scene.node(71).zone);
        scene.settle();

        assertThat(on(successor.id)).isEqualTo(hit);
    }

    private List<StreamName> on(int node) {
        return streams.stream()
                .filter(stream -> scene.record(stream).lists(node))
                .toList();
    }

    private int mostPeers() {
        Map<Integer, Set<Integer>> peers = new HashMap<>();
        for (NodeList quorum : new HashSet<>(scene.quorums(streams))) {
            quorum.stream()
                    .forEach(id -> quorum.stream().forEach(peers.computeIfAbsent(id, _ -> new HashSet<>())::add));
        }
        return peers.values().stream().mapToInt(Set::size).max().orElseThrow() - 1;
    }
}
