package io.streamlift.registry.placement;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** The ways a slot table changes. A row is a home and its usual replicas, as many as the highest factor needs. */
public final class SlotTables {
    public static final List<NodeList> EMPTY = Collections.nCopies(StreamName.SLOTS, NodeList.EMPTY);

    private SlotTables() {}

    /** Gives each accepting node an equal share of the slots. Moves few homes, and keeps replicas where it can. */
    public static List<NodeList> spread(List<NodeList> old, Placement placement) {
        NodeList nodes = placement.accepting();
        if (nodes.isEmpty()) {
            return old;
        }
        List<Home> homes = new ArrayList<>();
        dealHomes(old, nodes).forEach((id, slots) -> homes.add(new Home(id, slots, placement)));
        NodeList[] rows = new NodeList[StreamName.SLOTS];
        int[] replicas = new int[nodes.stream().max().orElseThrow() + 1];
        // Homes take turns, so that each sees the load that its neighbours have placed so far.
        for (int round = 0; round < Math.ceilDiv(StreamName.SLOTS, nodes.size()); round++) {
            for (Home home : homes) {
                if (round < home.slots().size()) {
                    int slot = home.slots().get(round);
                    rows[slot] = home.takeRow(old.get(slot), replicas);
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

    /** Takes a node out. Each of its slots goes to its first replica, which often has the streams already. */
    public static List<NodeList> without(List<NodeList> old, int node, Placement placement) {
        return rewrite(old, row -> row.contains(node), (row, slot) -> {
            NodeList rest = row.filter(id -> id != node);
            return placement.extend(rest.isEmpty() ? rest : NodeList.of(rest.get(0)), Limits.MAX_FACTOR, rest, slot);
        });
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
        List<NodeList> rows = new ArrayList<>(old);
        for (int slot = 0; slot < rows.size(); slot++) {
            if (affected.test(rows.get(slot))) {
                rows.set(slot, change.apply(rows.get(slot), slot));
            }
        }
        return List.copyOf(rows);
    }

    private static Map<Integer, List<Integer>> dealHomes(List<NodeList> old, NodeList nodes) {
        Map<Integer, List<Integer>> slotsByHome = new LinkedHashMap<>();
        Map<Integer, Integer> quotas = new HashMap<>();
        for (int i = 0; i < nodes.size(); i++) {
            slotsByHome.put(nodes.get(i), new ArrayList<>());
            quotas.put(nodes.get(i), share(StreamName.SLOTS, nodes.size(), i));
        }
        Deque<Integer> homeless = new ArrayDeque<>();
        for (int slot = 0; slot < StreamName.SLOTS; slot++) {
            int home = old.get(slot).first(_ -> true);
            List<Integer> slots = slotsByHome.get(home);
            if (slots != null && slots.size() < quotas.getOrDefault(home, 0)) {
                slots.add(slot);
            } else {
                homeless.add(slot);
            }
        }
        slotsByHome.forEach((home, slots) -> {
            for (int missing = quotas.getOrDefault(home, 0) - slots.size(); missing > 0; missing--) {
                slots.add(homeless.remove());
            }
        });
        return slotsByHome;
    }

    private static int share(int total, int parts, int part) {
        return total / parts + (part < total % parts ? 1 : 0);
    }
}
