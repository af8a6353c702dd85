package io.streamlift.registry.work;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.registry.placement.Placement;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Shape;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the quorums that span fewer zones than they could, such as those made while a zone was down, and says how to mend
 * them. A stream that a wave has put onto chosen nodes is judged, and mended, among those nodes.
 * Made for one query and thrown away.
 */
public final class Zones {
    private final NodeTable nodes;
    private final Waves waves;

    /** The zones that could take a copy, now or once a node is back, by {@link Shape#chosen}. */
    private final Map<Long, Set<String>> usable = new HashMap<>();

    public Zones(NodeTable nodes, Waves waves) {
        this.nodes = nodes;
        this.waves = waves;
    }

    /** It allocates nothing, since every shape is put to this test each second. */
    static boolean sharesAZone(NodeTable nodes, NodeList quorum) {
        for (int i = 1; i < quorum.size(); i++) {
            String zone = nodes.get(quorum.get(i)).info.zone();
            for (int j = 0; j < i; j++) {
                if (zone.equals(nodes.get(quorum.get(j)).info.zone())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether two members share a zone while another zone that could take a copy has none. */
    public boolean isCrowded(Shape shape) {
        return sharesAZone(nodes, shape.quorum()) && !zonesOf(shape.quorum()).containsAll(usableAmong(shape.chosen()));
    }

    /** Whether a copy may be moved to that node to spread the quorum, now or once whatever holds that up has passed. */
    public boolean maySpreadTo(Shape shape, int node) {
        return isCrowded(shape)
                && allows(shape.chosen(), node)
                && !zonesOf(shape.quorum()).contains(zoneOf(node));
    }

    /** Whether a move could spread the quorum now. A rebalance that runs has a goal of its own, and the two would undo each other. */
    boolean canSpread(Shape shape, Placement placement) {
        return isCrowded(shape)
                && shape.quorum().all(nodes::isUsable)
                && waves.active().stream()
                        .noneMatch(wave -> wave.kind == WaveStatus.Kind.REBALANCE
                                && (wave.state == WaveStatus.State.RUNNING || !nodes.hasFifthVersion()))
                && !newcomers(shape, placement).isEmpty();
    }

    /** The quorum with its last member that shares a zone replaced by a node from a zone that it lacks, or empty. */
    NodeList spread(Shape shape, Placement placement, NodeList usual, int slot) {
        if (!canSpread(shape, placement)) {
            return NodeList.EMPTY;
        }
        NodeList quorum = shape.quorum();
        Set<String> seen = new HashSet<>();
        List<Integer> sharing =
                quorum.stream().boxed().filter(id -> !seen.add(zoneOf(id))).toList();
        NodeList kept = quorum.filter(id -> id != sharing.getLast());
        NodeList newcomers = newcomers(shape, placement);
        // The usual choice keeps a node's peers few, but looks only so far around the ring.
        int chosen = placement.extend(kept, quorum.size(), usual, slot).first(newcomers::contains);
        return kept.union(NodeList.of(chosen != NodeList.NOBODY ? chosen : newcomers.get(slot % newcomers.size())));
    }

    private NodeList newcomers(Shape shape, Placement placement) {
        Set<String> spanned = zonesOf(shape.quorum());
        return placement.accepting().filter(id -> allows(shape.chosen(), id) && !spanned.contains(zoneOf(id)));
    }

    private boolean allows(long chosen, int node) {
        Wave chooser = waves.chooser(chosen);
        return chooser == null || chooser.allows(node);
    }

    private Set<String> usableAmong(long chosen) {
        return usable.computeIfAbsent(chosen, _ -> {
            Set<String> zones = new HashSet<>();
            for (NodeEntry node : nodes.all()) {
                if (!nodes.isOverdue(node.id())
                        && !node.draining
                        && !node.isNearlyFull()
                        && allows(chosen, node.id())) {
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
