package io.streamlift.registry.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.Traffic;
import io.streamlift.protocol.stream.StreamName;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlotTablesTest {
    private static Placement nodes(int count, int zones) {
        return new Placement(IntStream.rangeClosed(1, count)
                .mapToObj(id -> new Site(id, id, "z" + id % zones, true, false))
                .toList());
    }

    private static List<int[]> quorums(List<NodeList> slots) {
        return slots.stream().map(row -> row.stream().limit(3).toArray()).toList();
    }

    @Test
    void atAnySizeQuorumsSpanZonesLoadIsEvenAndPeersAreFew() {
        for (int[] cluster : new int[][] {{3, 3}, {12, 3}, {140, 3}, {140, 1}, {140, 7}, {1000, 3}}) {
            int zones = cluster[1];
            Map<Integer, Set<Integer>> peers = new HashMap<>();
            Map<Integer, Integer> replicas = new HashMap<>();
            for (int[] quorum : quorums(SlotTables.spread(SlotTables.EMPTY, nodes(cluster[0], zones)))) {
                assertThat(Arrays.stream(quorum)
                                .map(id -> id % zones)
                                .distinct()
                                .count())
                        .isEqualTo(Math.min(3, zones));
                for (int id : quorum) {
                    replicas.merge(id, 1, Integer::sum);
                    Arrays.stream(quorum)
                            .filter(peer -> peer != id)
                            .forEach(peers.computeIfAbsent(id, _ -> new HashSet<>())::add);
                }
            }
            IntSummaryStatistics load =
                    replicas.values().stream().mapToInt(Integer::intValue).summaryStatistics();
            assertThat(replicas).hasSize(cluster[0]);
            assertThat((double) load.getMax()).as(Arrays.toString(cluster)).isLessThan(1.25 * load.getAverage());
            assertThat(peers.values()).as(Arrays.toString(cluster)).allMatch(some -> some.size() <= 14);
        }
    }

    @Test
    void spreadingOverMoreNodesMovesOnlyTheHomesThatTheyTake() {
        List<NodeList> before = SlotTables.spread(SlotTables.EMPTY, nodes(140, 3));
        List<NodeList> after = SlotTables.spread(before, nodes(160, 3));
        assertThat(IntStream.range(0, StreamName.SLOTS)
                        .filter(slot ->
                                before.get(slot).get(0) != after.get(slot).get(0))
                        .map(slot -> after.get(slot).get(0)))
                .hasSizeBetween(2000, 2100)
                .allMatch(home -> home > 140);
    }

    @Test
    void aLeavingNodesSlotsGoToSeveralOfItsReplicasAndNoOtherHomeChanges() {
        List<NodeList> before = SlotTables.spread(SlotTables.EMPTY, nodes(30, 3));
        List<NodeList> after = SlotTables.without(before, 7, nodes(30, 3).within(id -> id != 7));
        Set<Integer> heirs = new HashSet<>();
        for (int slot = 0; slot < StreamName.SLOTS; slot++) {
            assertThat(after.get(slot).get(0)).isEqualTo(before.get(slot).first(id -> id != 7));
            assertThat(after.get(slot).filter(id -> id != 7).size()).isEqualTo(Limits.MAX_FACTOR);
            if (before.get(slot).get(0) == 7) {
                heirs.add(after.get(slot).get(0));
            }
        }
        assertThat(heirs).hasSize(6);
    }

    @Test
    void hotSlotsArePartedAndTheirNodesGetFewerOthers() {
        Placement placement = nodes(140, 3);
        List<NodeList> before = SlotTables.spread(SlotTables.EMPTY, placement);
        // Eight hot streams, of which three have the bad luck to share a node.
        int[] hot = IntStream.concat(
                        slotsOf(before, 1).limit(3),
                        IntStream.of(20, 40, 60, 80, 100)
                                .flatMap(home -> slotsOf(before, home).limit(1)))
                .toArray();
        HotSlots heat = HotSlots.of(List.of(
                Traffic.of(250_000, Arrays.stream(hot).mapToObj(slot -> new Traffic.Hot(slot, 4_000)))));

        List<NodeList> after = SlotTables.spread(before, placement, heat, DiskWeights.NONE);

        assertThat(busiest(before, hot, 1)).isGreaterThan(13_000);
        assertThat(busiest(after, hot, 1))
                .as("one hot stream, and half a share of the rest")
                .isLessThan(4_000 + 800);
        assertThat(busiest(after, hot, 3)).isLessThan(0.6 * busiest(before, hot, 3));
        assertThat(IntStream.rangeClosed(1, 140)
                        .map(home -> (int) slotsOf(after, home).count()))
                .allMatch(slots -> slots >= 50 && slots <= 125);
        assertThat(Arrays.stream(hot)
                        .filter(slot ->
                                after.get(slot).get(0) != before.get(slot).get(0)))
                .hasSizeLessThanOrEqualTo(3);
        List<NodeList> again = SlotTables.spread(after, placement, heat, DiskWeights.NONE);
        assertThat(IntStream.range(0, StreamName.SLOTS))
                .as("no home moves a second time")
                .allMatch(slot -> again.get(slot).get(0) == after.get(slot).get(0));
    }

    private static IntStream slotsOf(List<NodeList> table, int home) {
        return IntStream.range(0, StreamName.SLOTS)
                .filter(slot -> table.get(slot).get(0) == home);
    }

    /** Appends a second on the busiest node. */
    private static double busiest(List<NodeList> table, int[] hot, int factor) {
        double[] load = new double[141];
        table.forEach(row -> row.stream().limit(factor).forEach(id -> load[id] += 218_000.0 / StreamName.SLOTS));
        Arrays.stream(hot)
                .forEach(slot -> table.get(slot).stream().limit(factor).forEach(id -> load[id] += 4_000));
        return Arrays.stream(load).max().orElseThrow();
    }
}
