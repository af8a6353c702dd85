package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.replay.releases.FirstReleaseWitnesses;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Tables;
import java.util.function.IntPredicate;

/**
 * Chooses each node's {@link WitnessSet}. A panel that has been replaced is still heard by {@link DiskVerification}, until a heartbeat
 * shows that the node has changed over.
 */
final class WitnessAssignment {
    private static final int MAX_WHERE_ONE_WILL_DO = 2;

    private final Tables tables;
    private final NodeTable nodes;

    WitnessAssignment(Tables tables) {
        this.tables = tables;
        nodes = tables.nodes;
    }

    /** Takes the version of the oldest panel that the node still relies on, from its latest heartbeat. */
    void heard(NodeEntry node, long panelVersion) {
        if (panelVersion == node.panel.version()) {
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

    /** Ends all earlier panels, once the registry itself knows of all that they have witnessed. */
    void renew(NodeEntry node) {
        node.closedPanel = node.panel.version();
        node.formerPanel = WitnessSet.NONE;
        node.panel = new WitnessSet(node.panel.version() + 1, choose(node));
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
                    && !node.disk.isOwedTestimonyBy(id)
                    && nodes.get(id).mayBeRunning(tables.globals.nowMillis)
                    && !nodes.get(id).isLeaving(tables.globals.nowMillis)) {
                chosen = chosen.union(NodeList.of(id));
            }
        }
        return chosen.size() == node.panel.members().size() && chosen.all(node.panel.members()::contains)
                ? node.panel.members()
                : chosen;
    }

    private NodeList chooseFit(NodeEntry node) {
        IntPredicate fit = id -> isFit(nodes.get(id), node);
        return tables.globals.replays(OldRule.ADMITTED_AT_BOOT)
                ? FirstReleaseWitnesses.choose(nodes, node, fit)
                : nodes.ring().witnessesOf(node.id(), fit, WitnessSet.MAX_MEMBERS);
    }

    /** A witness keeps only the latest that it has heard of a node, so one that owes testimony must hear nothing new. */
    private boolean isFit(NodeEntry peer, NodeEntry node) {
        return peer.id() != node.id()
                && peer.isUp()
                && nodes.takesAppends(peer.id())
                && !node.disk.isOwedTestimonyBy(peer.id())
                && !peer.isLeaving(tables.globals.nowMillis)
                && !node.health.unreachable().contains(peer.id());
    }
}
