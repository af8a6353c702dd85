package io.streamlift.registry.work;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.registry.placement.Placement;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the quorums that span fewer zones than they could, such as those made while a zone was down, and says how to mend
 * them. A quorum within the nodes that a wave was told to move streams onto is judged, and mended, among those nodes.
 * Made for one query and thrown away.
 */
public final class Zones {
    private final NodeTable nodes;
    private final Waves waves;

    /** The zones that could take a copy, now or once a node is back, among the nodes that these waves all allow. */
    private final Map<List<Wave>, Set<String>> usable = new HashMap<>();

    private final Map<NodeList, List<Wave>> confining = new HashMap<>();

    public Zones(NodeTable nodes, Waves waves) {
        this.nodes = nodes;
        this.waves = waves;
    }

    /** Whether two members share a zone while another zone that could take a copy has none. */
    public boolean isCrowded(NodeList quorum) {
        if (quorum.size() < 2) {
            return false;
        }
        Set<String> spanned = zonesOf(quorum);
        return spanned.size() < quorum.size()
                && !spanned.containsAll(usableUnder(List.of()))
                && !spanned.containsAll(usableUnder(confining(quorum)));
    }

    /** Whether a move could spread the quorum now. A rebalance has a goal of its own, and the two would undo each other. */
    boolean canSpread(NodeList quorum, Placement placement) {
        return isCrowded(quorum)
                && quorum.all(nodes::isUp)
                && waves.active().stream().noneMatch(wave -> wave.kind == WaveStatus.Kind.REBALANCE)
                && !newcomers(quorum, placement).isEmpty();
    }

    /** The quorum with its last member that shares a zone replaced by a node from a zone that it lacks, or empty. */
    NodeList spread(NodeList quorum, Placement placement, NodeList usual, int slot) {
        if (!canSpread(quorum, placement)) {
            return NodeList.EMPTY;
        }
        Set<String> seen = new HashSet<>();
        List<Integer> sharing =
                quorum.stream().boxed().filter(id -> !seen.add(zoneOf(id))).toList();
        NodeList kept = quorum.filter(id -> id != sharing.getLast());
        NodeList newcomers = newcomers(quorum, placement);
        // The usual choice keeps a node's peers few, but looks only so far around the ring.
        int chosen = placement.extend(kept, quorum.size(), usual, slot).first(newcomers::contains);
        return kept.union(NodeList.of(chosen != NodeList.NOBODY ? chosen : newcomers.get(slot % newcomers.size())));
    }

    private NodeList newcomers(NodeList quorum, Placement placement) {
        Set<String> spanned = zonesOf(quorum);
        List<Wave> limits = confining(quorum);
        return placement.accepting().filter(id -> allow(limits, id) && !spanned.contains(zoneOf(id)));
    }

    /** Every wave that may have put the quorum where it is. Leaving the nodes of one that is active would be undone at once. */
    private List<Wave> confining(NodeList quorum) {
        return confining.computeIfAbsent(
                quorum,
                _ -> waves.all().stream()
                        .filter(wave -> !wave.spec.onto().isEmpty() && quorum.all(wave::allows))
                        .toList());
    }

    private static boolean allow(List<Wave> limits, int node) {
        return limits.stream().allMatch(wave -> wave.allows(node));
    }

    private Set<String> usableUnder(List<Wave> limits) {
        return usable.computeIfAbsent(limits, _ -> {
            Set<String> zones = new HashSet<>();
            for (NodeEntry node : nodes.all()) {
                if (!nodes.isOverdue(node.id()) && !node.draining && !node.isNearlyFull() && allow(limits, node.id())) {
                    zones.add(node.info.zone());
                }
            }
            return zones;
        });
    }

    private Set<String> zonesOf(NodeList quorum) {
        Set<String> zones = new HashSet<>();
        quorum.stream().forEach(id -> zones.add(zoneOf(id)));
        return zones;
    }

    private String zoneOf(int node) {
        return nodes.get(node).info.zone();
    }
}
