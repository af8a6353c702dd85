package io.streamlift.registry.placement;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A slot table for the nodes that a wave moves its streams onto. The ring by itself would give some of them 40% more than their share.
 *
 * <p>Commands wait while a query builds it, and among a thousand nodes some node's health changes many times a second. So it is kept until
 * one of the chosen nodes comes or goes, or the cluster's slot table changes. See journal/a-thousand-nodes.md.
 */
public final class OntoTable {
    private record Basis(List<Site> chosen, List<NodeList> present, boolean bySender) {}

    private record Built(Placement of, Basis basis, List<NodeList> rows) {}

    private record Pool(Placement of, Placement chosen) {}

    private final IntPredicate chosen;
    private @Nullable Pool pool;
    private @Nullable Built built;

    public OntoTable(IntPredicate chosen) {
        this.chosen = chosen;
    }

    /**
     * Several queries may call this at once.
     *
     * @param present the cluster's slot table
     * @param bySender whether the streams have many senders, each of which should send to few of the chosen nodes
     */
    public synchronized List<NodeList> rows(Placement all, List<NodeList> present, boolean bySender) {
        Built last = built;
        List<Site> sites = last != null && last.of().equals(all) ? last.basis().chosen() : chosenSites(all);
        Basis basis = new Basis(sites, present, bySender);
        built = new Built(all, basis, last != null && last.basis().equals(basis) ? last.rows() : build(basis));
        return built.rows();
    }

    /** The chosen nodes of that placement. One page of work needs them anew for each set of stragglers that it passes over. */
    public synchronized Placement pool(Placement all) {
        if (pool == null || !pool.of().equals(all)) {
            pool = new Pool(all, all.within(chosen));
        }
        return pool.chosen();
    }

    public synchronized void forget() {
        pool = null;
        built = null;
    }

    /** No row depends on whether a node is slow or nearly full. */
    private List<Site> chosenSites(Placement all) {
        return pool(all).sites().stream()
                .map(site -> new Site(site.id(), site.seat(), site.zone(), site.accepts(), false))
                .toList();
    }

    private List<NodeList> build(Basis basis) {
        List<NodeList> rows = SlotTables.spread(SlotTables.EMPTY, new Placement(basis.chosen()));
        return basis.bySender() ? dealBySender(rows, basis.present()) : rows;
    }

    /**
     * Gives all the slots of one sender neighbouring rows, and all senders together the whole table. A target then has only its share of
     * the senders, and not all of them. The slots of the chosen nodes themselves keep their rows.
     */
    private List<NodeList> dealBySender(List<NodeList> rows, List<NodeList> present) {
        List<NodeList> sorted = rows.stream().sorted(OntoTable::compare).toList();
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

    private static int compare(NodeList one, NodeList other) {
        for (int i = 0; i < Math.min(one.size(), other.size()); i++) {
            if (one.get(i) != other.get(i)) {
                return Integer.compare(one.get(i), other.get(i));
            }
        }
        return Integer.compare(one.size(), other.size());
    }
}
