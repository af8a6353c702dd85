package io.streamlift.registry.placement;

import io.streamlift.protocol.registry.Traffic;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The slots that one node has most often reported as its busiest, in all its life. A giant stream became one by being busy, so
 * these are where its giants probably are.
 *
 * @param slots most grown first
 */
public record HotSlotHistory(List<Grown> slots) {
    public static final HotSlotHistory NONE = new HotSlotHistory(List.of());

    /** Twice what a node reports, so that a newly busy slot has a place in which to catch up. */
    private static final int KEPT = 16;

    /** {@code appends} is the sum of its reported rates. */
    public record Grown(int slot, long appends) {}

    /** Keeps the most grown, and whatever has just been reported. */
    public HotSlotHistory plus(Traffic traffic) {
        Map<Integer, Long> sums = new TreeMap<>();
        traffic.hottest().stream()
                .limit(KEPT / 2)
                .forEach(hot -> sums.merge(
                        Math.floorMod(hot.slot(), StreamName.SLOTS), (long) hot.appendsPerSecond(), Long::sum));
        for (Grown grown : slots) {
            if (sums.size() < KEPT || sums.containsKey(grown.slot())) {
                sums.merge(grown.slot(), grown.appends(), Long::sum);
            }
        }
        return ranked(sums);
    }

    /** Of all nodes together, since a slot's home may have changed. */
    public static HotSlotHistory sum(List<HotSlotHistory> nodes) {
        Map<Integer, Long> sums = new TreeMap<>();
        nodes.forEach(node -> node.slots().forEach(grown -> sums.merge(grown.slot(), grown.appends(), Long::sum)));
        return ranked(sums);
    }

    private static HotSlotHistory ranked(Map<Integer, Long> sums) {
        return new HotSlotHistory(sums.entrySet().stream()
                .map(sum -> new Grown(sum.getKey(), sum.getValue()))
                .sorted(Comparator.comparingLong(Grown::appends).reversed())
                .toList());
    }

    public static HotSlotHistory read(WireReader in) {
        return new HotSlotHistory(in.list(from -> new Grown(from.varint(), from.varlong())));
    }

    public void write(WireWriter out) {
        out.list(slots, (grown, to) -> {
            to.varint(grown.slot());
            to.varint(grown.appends());
        });
    }
}
