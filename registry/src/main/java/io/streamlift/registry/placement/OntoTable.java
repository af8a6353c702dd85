package io.streamlift.registry.placement;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Deals the rows of a slot table for some chosen nodes to the slots whose streams are to move there. */
public final class OntoTable {
    private OntoTable() {}

    /**
     * Gives all the slots of one sender neighbouring rows, and all senders together the whole table. A target then has only its share of
     * the senders, and not all of them. The slots of the chosen nodes themselves keep their rows.
     */
    public static List<NodeList> bySender(List<NodeList> rows, List<NodeList> present, IntPredicate chosen) {
        List<NodeList> sorted = rows.stream()
                .sorted(Comparator.comparing(row -> row.stream().toArray(), Arrays::compare))
                .toList();
        List<Integer> leaving = IntStream.range(0, StreamName.SLOTS)
                .filter(slot -> !present.get(slot).isEmpty()
                        && !chosen.test(present.get(slot).get(0)))
                .boxed()
                .sorted(Comparator.comparingInt(slot -> present.get(slot).get(0)))
                .toList();
        List<NodeList> dealt = new ArrayList<>(rows);
        for (int rank = 0; rank < leaving.size(); rank++) {
            dealt.set(leaving.get(rank), sorted.get(rank * StreamName.SLOTS / leaving.size()));
        }
        return List.copyOf(dealt);
    }
}
