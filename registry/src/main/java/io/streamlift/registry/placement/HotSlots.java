package io.streamlift.registry.placement;

import io.streamlift.protocol.registry.Traffic;
import io.streamlift.protocol.stream.StreamName;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The slots that are far busier than the rest, each with its traffic as a number of ordinary slots. */
public final class HotSlots {
    public static final HotSlots NONE = new HotSlots(Map.of());

    private final Map<Integer, Long> extraBySlot;

    private HotSlots(Map<Integer, Long> extraBySlot) {
        this.extraBySlot = extraBySlot;
    }

    public static HotSlots of(List<Traffic> nodes) {
        Map<Integer, Long> bySlot = new TreeMap<>();
        long ordinary = 0;
        for (Traffic node : nodes) {
            ordinary += node.appendsPerSecond();
            for (Traffic.Hot hot : node.hottest()) {
                bySlot.merge(Math.floorMod(hot.slot(), StreamName.SLOTS), (long) hot.appendsPerSecond(), Long::sum);
                ordinary -= hot.appendsPerSecond();
            }
        }
        long ordinaryPerSecond = Math.max(1, ordinary);
        bySlot.replaceAll((_, perSecond) -> perSecond * StreamName.SLOTS / ordinaryPerSecond);
        return new HotSlots(bySlot);
    }

    /** What the slot weighs beyond an ordinary one. */
    long extra(int slot) {
        return extraBySlot.getOrDefault(slot, 0L);
    }

    List<Integer> hottestFirst() {
        return extraBySlot.keySet().stream()
                .sorted(Comparator.comparingLong(slot -> -extra(slot)))
                .toList();
    }
}
