package io.streamlift.registry.placement;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/** The ways a slot table changes. A row is a home and its usual replicas, as many as the highest factor needs. */
public final class SlotTables {
    public static final List<NodeList> EMPTY = Collections.nCopies(StreamName.SLOTS, NodeList.EMPTY);

    /** Shares are reckoned in these parts of a slot. */
    private static final int PRECISION = 1024;

    private SlotTables() {}

    /** Gives each accepting node an equal share of the slots. Moves few homes, and keeps replicas where it can. */
    public static List<NodeList> spread(List<NodeList> old, Placement placement) {
        return spread(old, placement, HotSlots.NONE, DiskWeights.NONE);
    }

    /** As above, but hot slots are kept apart, and their nodes get fewer of the others, as do those with much on their disks. */
    public static List<NodeList> spread(List<NodeList> old, Placement placement, HotSlots heat, DiskWeights bulk) {
        NodeList nodes = placement.accepting();
        if (nodes.isEmpty()) {
            return old;
        }
        List<Home> homes = new ArrayList<>();
        NodeList[] rows = new NodeList[StreamName.SLOTS];
        int[] replicas = new int[nodes.stream().max().orElseThrow() + 1];
        // More than a node's whole share could not be made up for.
        IntUnaryOperator extra = slot -> (int) Math.min(heat.extra(slot), StreamName.SLOTS / nodes.size());
        dealHomes(old, nodes, heat, bulk).forEach((id, slots) -> {
            homes.add(new Home(id, slots, placement));
            // A node that is to have less counts as having the difference already.
            long spared = Math.round((1 - bulk.share(id)) * (Home.USUAL_FACTOR - 1) * StreamName.SLOTS / nodes.size());
            replicas[id] = slots.stream().mapToInt(extra::applyAsInt).sum() + (int) spared;
        });
        int rounds = homes.stream().mapToInt(home -> home.slots().size()).max().orElseThrow();
        // Homes take turns, so that each sees the load that its neighbours have placed so far.
        for (int round = 0; round < rounds; round++) {
            for (Home home : homes) {
                if (round < home.slots().size()) {
                    int slot = home.slots().get(round);
                    rows[slot] = home.takeRow(
                            old.get(slot), bulk.weighsDown(slot, home.id()), 1 + extra.applyAsInt(slot), replicas);
                }
            }
        }
        return List.of(rows);
    }

    /** Hands one node's places to another. */
    public static List<NodeList> succeed(List<NodeList> old, int predecessor, int successor) {
        return rewrite(
                old,
                row -> row.contains(predecessor),
                (row, _) -> NodeList.of(row.stream()
                        .map(id -> id == predecessor ? successor : id)
                        .toArray()));
    }

    /**
     * Takes a node of that zone out, and gives its slots to their {@link Heirs}. A row's last places are filled afresh, since in a small cluster
     * they have whichever nodes joined first.
     */
    public static List<NodeList> handOver(List<NodeList> old, int node, String zone, Placement placement) {
        Heirs heirs = new Heirs(old, zone, placement);
        return rewrite(old, row -> row.contains(node), (row, slot) -> {
            NodeList usual = NodeList.of(row.stream()
                    .limit(Home.USUAL_FACTOR)
                    .filter(id -> id != node)
                    .toArray());
            int home = row.get(0) == node ? heirs.next(usual) : row.get(0);
            NodeList begun = home == NodeList.NOBODY ? NodeList.EMPTY : NodeList.of(home);
            return placement.extend(begun, Limits.MAX_FACTOR, begun.union(usual), slot);
        });
    }

    /** Takes a node out as before the fourth cluster version: each of its slots goes to its first replica. */
    public static List<NodeList> without(List<NodeList> old, int node, Placement placement) {
        return rewrite(old, row -> row.contains(node), (row, slot) -> {
            NodeList rest = row.filter(id -> id != node);
            return placement.extend(rest.isEmpty() ? rest : NodeList.of(rest.get(0)), Limits.MAX_FACTOR, rest, slot);
        });
    }

    public static boolean isFilled(List<NodeList> table) {
        return table.stream().allMatch(row -> row.size() >= Limits.MAX_FACTOR);
    }

    /** Lengthens the rows that were short for want of nodes, and changes no home. */
    public static List<NodeList> fill(List<NodeList> old, Placement placement) {
        return rewrite(
                old,
                row -> row.size() < Limits.MAX_FACTOR,
                (row, slot) -> placement.extend(row, Limits.MAX_FACTOR, row, slot));
    }

    private static List<NodeList> rewrite(
            List<NodeList> old, Predicate<NodeList> affected, BiFunction<NodeList, Integer, NodeList> change) {
        if (old.stream().noneMatch(affected)) {
            return old;
        }
        List<NodeList> rows = new ArrayList<>(old);
        for (int slot = 0; slot < rows.size(); slot++) {
            if (affected.test(rows.get(slot))) {
                rows.set(slot, change.apply(rows.get(slot), slot));
            }
        }
        return List.copyOf(rows);
    }

    private static Map<Integer, List<Integer>> dealHomes(
            List<NodeList> old, NodeList nodes, HotSlots heat, DiskWeights bulk) {
        Map<Integer, List<Integer>> slotsByHome = new LinkedHashMap<>();
        Map<Integer, Long> extras = new LinkedHashMap<>();
        for (int i = 0; i < nodes.size(); i++) {
            slotsByHome.put(nodes.get(i), new ArrayList<>());
            extras.put(nodes.get(i), 0L);
        }
        BitSet dealt = new BitSet();
        for (int slot : heat.hottestFirst()) {
            int home = homeForHot(old.get(slot).first(_ -> true), heat.extra(slot), extras);
            requireNonNull(slotsByHome.get(home)).add(slot);
            extras.merge(home, heat.extra(slot), Long::sum);
            dealt.set(slot);
        }
        Map<Integer, Integer> quotas = quotas(extras, bulk);
        Deque<Integer> homeless = new ArrayDeque<>();
        for (int slot : bulk.slotsByWeight().filter(slot -> !dealt.get(slot)).toArray()) {
            int home = old.get(slot).first(_ -> true);
            List<Integer> slots = slotsByHome.get(home);
            if (slots != null && slots.size() < quotas.getOrDefault(home, 0)) {
                slots.add(slot);
            } else {
                homeless.add(slot);
            }
        }
        slotsByHome.forEach((home, slots) -> {
            // A home with more hot slots than its quota leaves fewer for the rest.
            while (slots.size() < quotas.getOrDefault(home, 0) && !homeless.isEmpty()) {
                slots.add(homeless.remove());
            }
        });
        return slotsByHome;
    }

    /** Moving a hot stream is the dearest move there is, so it stays unless the coolest node is clearly better. */
    private static int homeForHot(int oldHome, long extra, Map<Integer, Long> extras) {
        Map.Entry<Integer, Long> coolest = Collections.min(extras.entrySet(), Map.Entry.comparingByValue());
        Long there = extras.get(oldHome);
        return there != null && there - coolest.getValue() <= extra / 2 ? oldHome : coolest.getKey();
    }

    /** Slots are also what evens out bytes, so heat changes a node's share by no more than about half. */
    private static Map<Integer, Integer> quotas(Map<Integer, Long> extras, DiskWeights bulk) {
        long share = Math.ceilDiv(StreamName.SLOTS, extras.size());
        long meanExtra = extras.values().stream().mapToLong(Long::longValue).sum() / extras.size();
        Map<Integer, Long> wishes = new LinkedHashMap<>();
        extras.forEach((home, extra) -> wishes.put(
                home,
                Math.round(PRECISION
                        * bulk.share(home)
                        * (share + Math.clamp(meanExtra - extra, -share / 2, share / 2)))));
        long wished = wishes.values().stream().mapToLong(Long::longValue).sum();
        Map<Integer, Integer> quotas = new LinkedHashMap<>();
        wishes.forEach((home, wish) -> quotas.put(home, (int) (wish * StreamName.SLOTS / wished)));
        int left = StreamName.SLOTS
                - quotas.values().stream().mapToInt(Integer::intValue).sum();
        wishes.keySet().stream().limit(left).forEach(home -> quotas.merge(home, 1, Integer::sum));
        return quotas;
    }
}
