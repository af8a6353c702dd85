package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.RegistryReply.Probe;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.table.Departure;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Tables;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gets the word of a node's peers before its disk is given up. When a heartbeat arrives says nothing about when its sender
 * ran, and a node that the registry does not hear may still acknowledge events. So only what a heartbeat echoes counts.
 *
 * <pre>
 *   asked -> peers report on a probe -> peers have shunned it, and replaced it as a witness -> retired
 *                                    -> by force: retired -> each peer reports that it has heard of that
 * </pre>
 */
public final class RetirementCheck {
    private static final int MAX_DEPARTURES = 8;

    /** Longer than any pause between two attempts. A node whose retirement has been given up is a witness again after this. */
    private static final long LAPSE_MILLIS = 5_000;

    /** A probe on which nobody has reported. */
    private static final long NOT_PROBED = Long.MAX_VALUE;

    private final Tables tables;
    private final NodeTable nodes;

    public RetirementCheck(Tables tables) {
        this.tables = tables;
        nodes = tables.nodes;
    }

    /** The probe that the node's peers must report on before this asker is answered. */
    public long probeFor(NodeEntry node, String asker) {
        return pendingOf(node).stream()
                .filter(each -> each.asker().equals(asker))
                .mapToLong(Departure::probe)
                .findAny()
                .orElse(NOT_PROBED);
    }

    /** A retirement lets those peers start, and they may then free the only copies of acknowledged events. So that takes force. */
    public void requireNoRefusedPeer(NodeEntry node) {
        int peer = node.disk.refusedPeers.first(id -> !nodes.get(id).isRetired());
        if (peer != NodeList.NOBODY) {
            throw new Rejection("the vouch for node '" + node.name() + "' was false, and the directory of node '"
                    + nodes.get(peer).name() + "' may have the only copies of acknowledged events. Save those with"
                    + " `streamlift backup salvage`, and then run `streamlift node retire " + node.name()
                    + " --force`");
        }
    }

    /** Notes that the asker has been told to try again, and probes the node's peers if it was the first time. */
    public void await(NodeEntry node, String asker) {
        if (probeFor(node, asker) == NOT_PROBED) {
            List<Departure> earlier = pendingOf(node);
            long probe = RestartCheck.probe(tables, node.name()).number();
            nodes.edit(node.id()).departures = Stream.concat(
                            earlier.stream().skip(earlier.size() < MAX_DEPARTURES ? 0 : 1),
                            Stream.of(new Departure(asker, probe)))
                    .toList();
        }
        nodes.edit(node.id()).leavingUntilMillis = tables.globals.nowMillis + LAPSE_MILLIS;
        // Any other may have become its peer since. Each keeps its own list, on which a restart check may be waiting.
        long number = probeFor(node, asker);
        for (NodeEntry other : nodes.all()) {
            if (!other.isRetired() && other.probe.number() < number) {
                nodes.edit(other.id()).probe = new Probe(number, other.probe.peers());
            }
        }
    }

    /** The node is being retired by force, and these peers may go on acknowledging events with it until they hear of that. */
    public void part(NodeEntry node, NodeList peers) {
        if (!peers.isEmpty()) {
            long probe = RestartCheck.probe(tables, node.name()).number();
            peers.stream().mapToObj(nodes::edit).forEach(peer -> {
                peer.parting = peer.parting.union(NodeList.of(node.id()));
                peer.partingProbe = probe;
            });
        }
    }

    /**
     * Takes a node's latest heartbeat. The answer that brought the probe brought the retirement too, and the node has flushed since.
     * So the position that it has reported covers all that it did with the retired nodes.
     */
    void heard(NodeEntry peer) {
        if (peer.health.probe() >= peer.partingProbe && peer.health.reached().contains(peer.id())) {
            nodes.edit(peer.id()).parting = NodeList.EMPTY;
        }
    }

    /** A disk that may have lost its last writes cannot show that it has what it acknowledged with those nodes. Only their disks can. */
    void booted(NodeEntry peer, boolean whole) {
        if (!whole) {
            peer.parting.stream()
                    .forEach(
                            id -> nodes.setUnvouched(id, nodes.get(id).unvouched.union(NodeList.of(peer.id()))));
        }
        nodes.edit(peer.id()).parting = NodeList.EMPTY;
    }

    /**
     * The operator's word for those peers' disks is as good as that of the retired nodes which they were waiting for. It says nothing of
     * events that those peers never had.
     */
    void vouchedFor(List<NodeEntry> peers) {
        for (NodeEntry retired : nodes.all()) {
            // A refused peer has a sound disk, but its streams may have gone on without what it holds.
            NodeList left = retired.unvouched.filter(id -> !peers.contains(nodes.get(id))
                    || retired.disk.refusedPeers.contains(id)
                    || mayLagBehind(id, retired));
            if (retired.disk.vouchCanStandIn && left.size() < retired.unvouched.size()) {
                nodes.setUnvouched(retired.id(), left);
            }
        }
    }

    private boolean mayLagBehind(int peer, NodeEntry retired) {
        return nodes.hasFifthVersion()
                && tables.census.any(shape -> shape.needsEveryMember()
                        && shape.quorum().contains(peer)
                        && shape.quorum().contains(retired.id()));
    }

    private List<Departure> pendingOf(NodeEntry node) {
        return node.isLeaving(tables.globals.nowMillis) ? node.departures : List.of();
    }
}
