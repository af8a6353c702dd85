package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeRequest.Heartbeat;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses each node's {@link WitnessSet}, and hears it before a node that crashed may serve a stream at factor 1 again (P5).
 *
 * <pre>
 *   in use -> replaced, but still heard -> forgotten, by a heartbeat from after the node has changed over
 *   in use -> closed by a boot -> members testify -> the boot is issued, or the disk is found to be old
 * </pre>
 *
 * A member testifies only once it witnesses no more. So a process that a boot displaces can acknowledge nothing afterwards.
 */
final class WitnessAssignment {
    private static final int MAX_WHERE_ONE_WILL_DO = 2;

    private final Tables tables;
    private final NodeTable nodes;

    WitnessAssignment(Tables tables) {
        this.tables = tables;
        nodes = tables.nodes;
    }

    /** Closes the node's panel, and says whom its boot must still wait for, or is null if for nobody.
     *
     * @param whole whether its machine vouches for the disk. The machine may have been put back too, so those that run are still heard.
     */
    @Nullable
    String obstacle(NodeEntry node, boolean whole) {
        if (tables.census.sum(shape -> shape.quorum().equals(NodeList.of(node.id()))) == 0) {
            return null;
        }
        if (!node.isPanelClosed()) {
            nodes.edit(node.id()).closedPanel = node.panel.version();
            node.testified = NodeList.EMPTY;
        }
        NodeList awaited = awaited(node, node.panel)
                .union(awaited(node, node.formerPanel))
                .filter(id -> !whole || nodes.get(id).mayBeRunning(tables.globals.nowMillis));
        return awaited.isEmpty()
                ? null
                : "node '" + node.name() + "' has streams at factor 1, and only its witnesses can tell whether this"
                        + " disk has all their events. It starts once more of these are running, or have been retired: "
                        + awaited.stream().mapToObj(id -> nodes.get(id).name()).collect(Collectors.joining(", "))
                        + ". While no node serves, give `streamlift node retire` the option --registry";
    }

    /**
     * Whether enough members have testified whose machines have run on since the node last reported its journal to the registry.
     * The word of any other is only as good as its disk, which may be old too.
     */
    boolean vouchFor(NodeEntry node) {
        IntPredicate doubtful =
                id -> !node.testified.contains(id) || nodes.get(id).rebootPosition > node.reportedPosition;
        return node.isPanelClosed()
                && Stream.of(node.panel, node.formerPanel)
                        .allMatch(panel -> panel.members().count(doubtful) < panel.needed());
    }

    /** What a retired member witnessed is given up with its disk. */
    private NodeList awaited(NodeEntry node, WitnessSet panel) {
        NodeList silent = panel.members().filter(id -> !node.testified.contains(id));
        return silent.size() < panel.needed()
                ? NodeList.EMPTY
                : silent.filter(id -> !nodes.get(id).isRetired());
    }

    /** Whether the owner's next boot, should it have crashed, could be admitted on an old disk if the member's were given up. */
    static boolean hingesOn(NodeTable nodes, NodeEntry owner, int member) {
        return hingesOn(nodes, owner, member, _ -> false);
    }

    /** Whether that boot would wait for the member, or go on without proof, while these others are away too. */
    static boolean hingesOn(NodeTable nodes, NodeEntry owner, int member, IntPredicate away) {
        IntPredicate unheard = id -> (id == member || nodes.get(id).isRetired() || away.test(id))
                && !(owner.isPanelClosed() && owner.testified.contains(id));
        return !owner.farewell
                && !owner.isRetired()
                && unheard.test(member)
                && Stream.of(owner.panel, owner.formerPanel)
                        .anyMatch(panel -> panel.members().contains(member)
                                && panel.members().count(unheard) >= panel.needed());
    }

    /** Takes what a member that is about to boot has on its disk. It witnesses nothing until it is told of every closing. */
    void heardAtBoot(int member, List<DiskWatermark> witnessed) {
        inquiriesOf(member).forEach(closing -> take(member, closing.testimonyFrom(witnessed)));
    }

    /** Takes the latest heartbeat of a node. */
    void heard(Heartbeat beat) {
        NodeEntry node = nodes.edit(beat.disk().node());
        beat.testimonies().forEach(testimony -> take(node.id(), testimony));
        if (beat.panelVersion() == node.panel.version()) {
            node.formerPanel = WitnessSet.NONE;
            NodeList chosen = choose(node);
            if (!chosen.equals(node.panel.members())) {
                node.formerPanel = node.panel;
                node.panel = new WitnessSet(node.panel.version() + 1, chosen);
            }
        }
        if (node.isPanelClosed()) {
            // It is running after all. Whoever asked to take its place must begin again.
            node.panel = new WitnessSet(node.panel.version() + 1, node.panel.members());
        }
    }

    /** The registry itself vouches for the position at which the new boot begins. */
    void booted(NodeEntry node) {
        node.closedPanel = node.panel.version();
        node.formerPanel = WitnessSet.NONE;
        node.panel = new WitnessSet(node.panel.version() + 1, choose(node));
    }

    /** The closed panels that wait for this member. */
    List<WitnessSet.Closing> inquiriesOf(int member) {
        return nodes.all().stream()
                .filter(node -> node.isPanelClosed()
                        && !node.isRetired()
                        && node.isWitnessedBy(member)
                        && !node.testified.contains(member))
                .map(node -> new WitnessSet.Closing(node.id(), node.closedPanel))
                .toList();
    }

    /** Every closing so far, since a member forgets them when it restarts. */
    List<WitnessSet.Closing> closings() {
        return nodes.all().stream()
                .filter(node -> node.closedPanel > 0 && !node.isRetired())
                .map(node -> new WitnessSet.Closing(node.id(), node.closedPanel))
                .toList();
    }

    private void take(int member, WitnessSet.Testimony testimony) {
        DiskWatermark disk = testimony.disk();
        if (!nodes.exists(disk.node())) {
            return;
        }
        NodeEntry node = nodes.get(disk.node());
        if (node.isPanelClosed() && testimony.version() == node.closedPanel && node.isWitnessedBy(member)) {
            nodes.edit(node.id()).testified = node.testified.union(NodeList.of(member));
            // A displaced process of an earlier boot may have gone on writing, and nobody was told of that.
            if (disk.boot() == node.boot) {
                node.witnessedBoot = disk.boot();
                node.witnessedPosition = Math.max(node.witnessedPosition, disk.position());
            }
        }
    }

    /**
     * The fit ones that the node should have, and while they are too few to outlast a fault, members that run but are out of its
     * reach. It may reach those again when the registry is no longer there to give them back.
     */
    private NodeList choose(NodeEntry node) {
        NodeList chosen = chooseFit(node);
        int room = chosen.isEmpty() ? WitnessSet.MAX_MEMBERS : MAX_WHERE_ONE_WILL_DO;
        for (int id : node.panel.members().stream().toArray()) {
            if (chosen.size() < room
                    && nodes.get(id).mayBeRunning(tables.globals.nowMillis)
                    && !nodes.get(id).isLeaving(tables.globals.nowMillis)) {
                chosen = chosen.union(NodeList.of(id));
            }
        }
        return chosen.size() == node.panel.members().size() && chosen.all(node.panel.members()::contains)
                ? node.panel.members()
                : chosen;
    }

    /** Keeps the members that are fit. It adds others from as many zones as it can, and else the next by id, which spreads the work. */
    private NodeList chooseFit(NodeEntry node) {
        NodeList kept = node.panel.members().filter(id -> isFit(nodes.get(id), node));
        if (kept.size() == WitnessSet.MAX_MEMBERS) {
            return kept;
        }
        List<NodeEntry> chosen =
                new ArrayList<>(kept.stream().mapToObj(nodes::get).toList());
        List<NodeEntry> others = nodes.all().stream()
                .filter(peer -> isFit(peer, node) && !kept.contains(peer.id()))
                .collect(Collectors.toCollection(ArrayList::new));
        while (chosen.size() < WitnessSet.MAX_MEMBERS && !others.isEmpty()) {
            NodeEntry best = others.stream()
                    .min(Comparator.<NodeEntry>comparingLong(peer -> chosen.stream()
                                            .filter(member -> isInZoneOf(member, peer))
                                            .count()
                                    + (isInZoneOf(node, peer) ? 1 : 0))
                            .thenComparing(peer -> peer.id() < node.id())
                            .thenComparingInt(NodeEntry::id))
                    .orElseThrow();
            others.remove(best);
            chosen.add(best);
        }
        return NodeList.of(chosen.stream().mapToInt(NodeEntry::id).toArray());
    }

    private boolean isFit(NodeEntry peer, NodeEntry node) {
        return peer.id() != node.id()
                && peer.isUp()
                && !peer.isLeaving(tables.globals.nowMillis)
                && !node.health.unreachable().contains(peer.id());
    }

    private static boolean isInZoneOf(NodeEntry one, NodeEntry other) {
        return one.info.zone().equals(other.info.zone());
    }
}
