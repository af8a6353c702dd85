package io.streamlift.registry.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.Traffic;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Thirty nodes, whose slots weigh a GiB each but for a few that hold giant streams. */
class DiskWeightsTest {
    private static final int NODES = 30;
    private static final long GIB = 1L << 30;
    private static final long STREAMS_A_SLOT = 1_000;
    private static final long ROOMY = 100_000 * GIB;

    private final Placement placement = new Placement(IntStream.rangeClosed(1, NODES)
            .mapToObj(id -> new Site(id, id, "z" + id % 3, true, false))
            .toList());
    private final List<NodeList> even = SlotTables.spread(SlotTables.EMPTY, placement);
    private final Map<Integer, Long> giants = new HashMap<>();

    private long[] perNode(List<NodeList> table, int factor, IntToLongFunction ofSlot) {
        long[] sums = new long[NODES + 1];
        for (int slot = 0; slot < table.size(); slot++) {
            for (int place = 0; place < factor; place++) {
                sums[table.get(slot).get(place)] += ofSlot.applyAsLong(slot);
            }
        }
        return sums;
    }

    private long[] bytes(List<NodeList> table, int factor) {
        return perNode(table, factor, slot -> GIB + giants.getOrDefault(slot, 0L));
    }

    private double fullestOverMean(List<NodeList> table, int factor) {
        long[] bytes = bytes(table, factor);
        return (double) Arrays.stream(bytes).max().orElseThrow()
                * NODES
                / Arrays.stream(bytes).sum();
    }

    private List<NodeList> rebalanced(List<NodeList> table, int factor, IntToLongFunction capacity) {
        long[] bytes = bytes(table, factor);
        long[] replicas = perNode(table, factor, _ -> STREAMS_A_SLOT);
        List<DiskWeights.Disk> disks = IntStream.rangeClosed(1, NODES)
                .mapToObj(id -> new DiskWeights.Disk(id, replicas[id], bytes[id], capacity.applyAsLong(id) - bytes[id]))
                .toList();
        return SlotTables.spread(
                table,
                placement,
                HotSlots.NONE,
                DiskWeights.of(disks, Arrays.stream(replicas).sum(), growth()));
    }

    /** Each giant was busy for a while, long ago, and every node has had other busy slots since. */
    private HotSlotHistory growth() {
        SplittableRandom random = new SplittableRandom(2);
        HotSlotHistory[] nodes = new HotSlotHistory[NODES + 1];
        Arrays.fill(nodes, HotSlotHistory.NONE);
        giants.keySet().forEach(slot -> {
            int home = even.get(slot).get(0);
            nodes[home] = nodes[home].plus(Traffic.of(0, Stream.of(new Traffic.Hot(slot, 4_000))));
        });
        for (int report = 0; report < 100; report++) {
            Arrays.setAll(
                    nodes,
                    id -> nodes[id].plus(
                            Traffic.of(0, random.ints(8, 0, even.size()).mapToObj(slot -> new Traffic.Hot(slot, 20)))));
        }
        return HotSlotHistory.sum(List.of(nodes));
    }

    @Test
    void nodesWithManyLargeStreamsGetFewerSlots() {
        for (int factor : new int[] {1, 3}) {
            giants.clear();
            SplittableRandom random = new SplittableRandom(1);
            random.ints(12, 0, even.size()).forEach(slot -> giants.put(slot, 100L * factor * GIB));
            List<NodeList> after = rebalanced(even, factor, _ -> ROOMY);
            assertThat(fullestOverMean(after, factor) - 1).isLessThan(0.7 * (fullestOverMean(even, factor) - 1));
        }
    }

    @Test
    void aSmallDiskIsLeftRoomAndALargeOneGetsNoMoreTrafficForIt() {
        for (int factor : new int[] {1, 3}) {
            long share = bytes(even, factor)[1];
            long small = share * 11 / 10;
            List<NodeList> after = rebalanced(even, factor, id -> id == 1 ? small : id == 2 ? 10 * share : 2 * share);
            assertThat((double) bytes(after, factor)[1] / small).isBetween(0.7, 0.85);
            assertThat(fullestOverMean(after, factor)).isLessThan(1.1);
        }
    }

    @Test
    void disksThatAreAlikeMoveNoHomeEvenIfAllAreNearlyFull() {
        long share = bytes(even, 1)[1];
        for (long capacity : new long[] {ROOMY, share * 11 / 10}) {
            List<NodeList> after = rebalanced(even, 1, _ -> capacity);
            assertThat(IntStream.range(0, even.size())
                            .filter(slot ->
                                    after.get(slot).get(0) != even.get(slot).get(0)))
                    .isEmpty();
        }
    }
}
