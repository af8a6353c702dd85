package io.streamlift.registry.placement;

import io.streamlift.protocol.stream.StreamName;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * How much of an equal share each node should get for the sake of its disk.
 *
 * <p>A node cannot tell one slot's bytes without a scan. So what it holds beyond its number of ordinary replicas is taken as
 * a lump that stays where it is, and ordinary slots are dealt around the lumps. The slots that have grown most are the last to move.
 */
public final class DiskWeights {
    public static final DiskWeights NONE = new DiskWeights(Map.of(), HotSlotHistory.NONE);

    /** Journals and files that await compaction differ by about this much, which is no reason to move anything. */
    private static final long NOISE_BYTES = 1L << 30;

    private static final double NOISE_SHARE = 0.1;

    /** Slots are also what evens out traffic, so a lump changes a node's share by no more than this. */
    private static final double MOST_FOR_A_LUMP = 0.5;

    /** A rebalance leaves room for growth, and for the repair of a neighbour. */
    private static final double FULLEST = 0.8;

    /** Keeps the shares of a cluster that is full everywhere from all being nothing. */
    private static final double LEAST_SHARE = 0.01;

    /** What one node holds. */
    public record Disk(int node, long replicas, long usedBytes, long freeBytes) {}

    private record Wish(int node, double share, double room) {}

    private final Map<Integer, Double> shares;
    private final Set<Integer> mostGrown = new LinkedHashSet<>();

    private DiskWeights(Map<Integer, Double> shares, HotSlotHistory growth) {
        growth.slots().forEach(grown -> mostGrown.add(grown.slot()));
        this.shares = shares;
    }

    /** For the nodes that accept replicas, which between them are to hold this many. */
    public static DiskWeights of(List<Disk> disks, long replicas, HotSlotHistory growth) {
        double[] densities = disks.stream()
                .filter(disk -> disk.replicas() > 0)
                .mapToDouble(disk -> (double) disk.usedBytes() / disk.replicas())
                .sorted()
                .toArray();
        double replicaBytes = densities.length == 0 ? 0 : densities[(densities.length - 1) / 2];
        if (replicaBytes == 0) {
            return NONE;
        }
        double shareBytes = replicaBytes * replicas / disks.size();
        ToDoubleFunction<Disk> lump = disk -> {
            double excess = disk.usedBytes() - disk.replicas() * replicaBytes;
            return Math.abs(excess) < Math.max(NOISE_BYTES, NOISE_SHARE * shareBytes) ? 0 : excess;
        };
        double meanLump = disks.stream().mapToDouble(lump).average().orElseThrow();
        List<Wish> wishes = disks.stream()
                .map(disk -> new Wish(
                        disk.node(),
                        1
                                + Math.clamp(
                                        (meanLump - lump.applyAsDouble(disk)) / shareBytes,
                                        -MOST_FOR_A_LUMP,
                                        MOST_FOR_A_LUMP),
                        Math.max(
                                LEAST_SHARE,
                                (FULLEST * ((double) disk.usedBytes() + disk.freeBytes()) - lump.applyAsDouble(disk))
                                        / shareBytes)))
                .toList();
        return new DiskWeights(withinRoom(wishes), growth);
    }

    /** What does not fit on the tightest disks goes to the others. If it fits nowhere, all get as full as each other. */
    private static Map<Integer, Double> withinRoom(List<Wish> wishes) {
        Map<Integer, Double> shares = new HashMap<>();
        double left = wishes.size();
        double wished = wishes.stream().mapToDouble(Wish::share).sum();
        double overfill =
                Math.max(1, left / wishes.stream().mapToDouble(Wish::room).sum());
        for (Wish wish : wishes.stream()
                .sorted(Comparator.comparingDouble(wish -> wish.room() / wish.share()))
                .toList()) {
            double share = Math.min(overfill * wish.room(), left * wish.share() / wished);
            shares.put(wish.node(), share);
            left -= share;
            wished -= wish.share();
        }
        return shares;
    }

    /** Every slot, those that are likely to hold giants first. */
    IntStream slotsByWeight() {
        return IntStream.concat(
                mostGrown.stream().mapToInt(Integer::intValue),
                IntStream.range(0, StreamName.SLOTS).filter(slot -> !mostGrown.contains(slot)));
    }

    /** Whether the slot may be what makes its home heavy, so that its replicas had better stay too. */
    boolean weighsDown(int slot, int home) {
        return mostGrown.contains(slot) && share(home) < 1 - NOISE_SHARE / 2;
    }

    /** 1 for an equal share, which is also the mean. */
    double share(int node) {
        return shares.getOrDefault(node, 1.0);
    }
}
