package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.UnverifiedDisk;

/**
 * Decides whose testimony is enough to verify an owner's disk. Any {@link WitnessSet#needed} members of a panel may have let an append
 * be acknowledged, so each such set must be accounted for: by one of it that has run on since, or else by all of it. The word of a
 * witness that has restarted is only as good as its own disk, which may be an old copy too.
 */
public final class Testimonies {
    private final NodeTable nodes;

    Testimonies(NodeTable nodes) {
        this.nodes = nodes;
    }

    boolean suffice(NodeEntry owner) {
        return suffice(owner, counted(owner));
    }

    boolean suffice(NodeEntry owner, NodeList members) {
        return missing(owner, members).isEmpty();
    }

    /** The members whose word does not count for the disk so far, whether or not it is needed. */
    NodeList uncounted(NodeEntry owner) {
        NodeList counted = counted(owner);
        return owner.panel.members().union(owner.formerPanel.members()).filter(id -> !counted.contains(id));
    }

    /** The members that have named their position, and have not lost their files. */
    NodeList heard(NodeEntry owner) {
        return owner.testified.union(owner.disk.holders.filter(id -> canTestify(nodes.get(id), owner)));
    }

    /** The members whose position is needed and is not known. */
    NodeList unheard(NodeEntry owner) {
        return missing(owner, heard(owner));
    }

    /**
     * Whether the witness's own disk is not known to be old, and nobody who could show that has yet to be heard. It need not have been
     * admitted, or two nodes that witness for each other would wait for ever.
     */
    boolean isCredible(NodeEntry witness) {
        return DiskVerification.whyOld(witness) == null
                && (!witness.isPanelClosed()
                        || (witness.awaitsTestimony()
                                && unheard(witness).count(id -> mayKnowMore(nodes.get(id), witness)) == 0));
    }

    /** A member that has lost its file knows nothing of the time before, which matters until the owner has reported all of that time. */
    static boolean canTestify(NodeEntry witness, NodeEntry owner) {
        return !witness.isRetired() && hasFile(witness, owner);
    }

    /** Whether it may know something of the owner's disk that the registry has yet to hear. */
    static boolean mayBeAsked(NodeEntry witness, NodeEntry owner) {
        return !owner.isRetired()
                && (!owner.farewell || owner.awaitsTestimony())
                && owner.isWitnessedBy(witness.id())
                && canTestify(witness, owner)
                && !(owner.isPanelClosed() && owner.testified.contains(witness.id()));
    }

    /** The witnesses of a retired node that have yet to say how far its journal came, by which a recovery judges its copies. */
    public static NodeList owingLastWord(NodeTable nodes, NodeEntry owner) {
        return !nodes.replays(OldRule.RETIRED_NODES_FORGOTTEN)
                        && owner.isRetired()
                        && !owner.farewell
                        && !owner.isPanelClosed()
                ? owner.panel
                        .members()
                        .union(owner.formerPanel.members())
                        .filter(id -> !nodes.get(id).isRetired() && !owner.testified.contains(id))
                : NodeList.EMPTY;
    }

    /** Whether it has restarted since the owner last reported all of its journal. */
    static boolean hasRestarted(NodeEntry witness, NodeEntry owner) {
        return witness.disk.restartPosition > reportedPositionOf(owner);
    }

    private NodeList counted(NodeEntry owner) {
        return nodes.replays(OldRule.TESTIMONY_STANDS) ? owner.testified : credibleAmong(owner, owner.testified);
    }

    NodeList credibleAmong(NodeEntry owner, NodeList members) {
        return members.filter(id -> hasRunOn(nodes.get(id), owner) || isCredible(nodes.get(id)));
    }

    /** Whether one process is known to have done all its witnessing since the owner last reported. The disk that it started on is then of no account. */
    private static boolean hasRunOn(NodeEntry witness, NodeEntry owner) {
        return witness.disk.restartPosition > 0 && !hasRestarted(witness, owner);
    }

    private NodeList missing(NodeEntry owner, NodeList heard) {
        return missing(owner, owner.panel, heard).union(missing(owner, owner.formerPanel, heard));
    }

    private NodeList missing(NodeEntry owner, WitnessSet panel, NodeList heard) {
        int doubtful = panel.members().count(id -> !heard.contains(id) || hasRestarted(nodes.get(id), owner));
        return doubtful < panel.needed()
                ? NodeList.EMPTY
                : panel.missing(heard)
                        .union(panel.members().filter(id -> !heard.contains(id) && mayKnowMore(nodes.get(id), owner)));
    }

    /** Whether its file may still exist. One whose machine has come back as a new node has none. */
    private boolean mayKnowMore(NodeEntry witness, NodeEntry owner) {
        return hasFile(witness, owner) && witness.equals(nodes.named(witness.name()));
    }

    private static boolean hasFile(NodeEntry witness, NodeEntry owner) {
        return witness.disk.witnessFileLostPosition <= reportedPositionOf(owner);
    }

    private static long reportedPositionOf(NodeEntry owner) {
        UnverifiedDisk unverified = owner.disk.unverified;
        return unverified == null ? owner.reportedPosition : unverified.reportedPosition();
    }
}
