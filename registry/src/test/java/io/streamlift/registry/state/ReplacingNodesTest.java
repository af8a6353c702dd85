package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.AdminRequest.Drain;
import io.streamlift.protocol.registry.AdminRequest.SetDefaultFactor;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** New nodes share the load of those that they replace, with no rebalance. */
class ReplacingNodesTest {
    private final Scene scene = new Scene(0);

    @ParameterizedTest
    @CsvSource({"3, 3, 3", "3, 3, 1", "3, 6, 3", "6, 3, 3", "6, 6, 3", "12, 12, 3", "5, 7, 1"})
    void theNewNodesShareTheStreamsOfTheDrainedOnes(int old, int added, int zones) {
        add(old, zones);
        List<StreamName> alone = scene.createAtHome("alone/", 1_200);
        scene.ask(new SetDefaultFactor(3));
        List<StreamName> replicated = scene.createAtHome("three/", 1_200);
        add(added, zones);
        for (int id = 1; id <= old; id++) {
            scene.idOf(new Drain(scene.token(), "n" + id, 0));
            scene.settle();
        }

        requireEven("homes", added, rows().map(row -> row.get(0)));
        requireEven(
                "places for new streams",
                added,
                rows().flatMap(row -> row.stream().limit(3).boxed()));
        requireEven("streams at factor 1", added, scene.quorums(alone).stream().map(quorum -> quorum.get(0)));
        requireEven("leads", added, scene.quorums(replicated).stream().map(quorum -> quorum.get(0)));
        requireEven(
                "replicas",
                added,
                scene.quorums(replicated).stream()
                        .flatMap(quorum -> quorum.stream().boxed()));
    }

    @Test
    void aNewNodeLeadsTheStreamsWhoseSlotsItInheritsFromARetiredOne() {
        add(9, 3);
        scene.ask(new SetDefaultFactor(3));
        List<StreamName> streams = scene.createAtHome("three/", 900);
        add(1, 3);
        scene.retire(1);
        scene.settle();

        ClusterView view = scene.view();
        List<StreamName> inherited = streams.stream()
                .filter(stream -> view.slotOf(stream).get(0) == 10)
                .toList();
        assertThat(inherited).hasSizeBetween(60, 140);
        assertThat(scene.quorums(inherited)).allMatch(quorum -> quorum.get(0) == 10);
    }

    @Test
    void withNoNewNodeASlotStaysAmongItsReplicasAndNoOtherHomeChanges() {
        add(30, 3);
        scene.createAtHome("alone/", 1);
        List<NodeList> before = rows().toList();
        scene.idOf(new Drain(scene.token(), "n7", 0));

        List<NodeList> after = rows().toList();
        for (int slot = 0; slot < StreamName.SLOTS; slot++) {
            NodeList row = before.get(slot);
            assertThat(after.get(slot).get(0))
                    .isIn(row.get(0) == 7 ? List.of(row.get(1), row.get(2)) : List.of(row.get(0)));
        }
    }

    /** Members of the third release apply the same log. */
    @Test
    void beforeTheFourthVersionASlotStillGoesToItsFirstReplica() {
        scene.versions = VersionRange.ofBuild(ClusterVersion.THIRD);
        add(3, 3);
        scene.createAtHome("alone/", 1);
        add(3, 3);
        List<Integer> firstOthers = rows().map(row -> row.first(id -> id != 1)).toList();
        scene.idOf(new Drain(scene.token(), "n1", 0));

        assertThat(rows().map(row -> row.get(0))).isEqualTo(firstOthers);
    }

    private void add(int count, int zones) {
        IntStream.range(0, count)
                .forEach(_ -> scene.add("n" + (scene.nodes.size() + 1), "z" + scene.nodes.size() % zones));
    }

    private Stream<NodeList> rows() {
        return scene.view().slots().stream();
    }

    private static void requireEven(String what, int nodes, Stream<Integer> holders) {
        Map<Integer, Long> counts = holders.collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        double mean = counts.values().stream().mapToLong(Long::longValue).sum() / (double) nodes;
        assertThat(counts.values()).as("%s: %s", what, counts).hasSize(nodes).allMatch(count -> count < 1.5 * mean);
    }
}
