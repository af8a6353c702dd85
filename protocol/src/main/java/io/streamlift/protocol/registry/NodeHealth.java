package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * What a node reports in each heartbeat about the state of its replicas and links. Every status that an operator acts on
 * is derived from these reports. A report may name trouble that has just ended, but never omits an unproven replica.
 *
 * @param audited whether the node has been through its unsettled replicas since it started; until then nothing is known
 * @param uncompared the peers that it has yet to compare its replicas with after a crash; all that it shares with them
 *     count as unproven
 * @param unprovenReplicas how many replicas a comparison has left unproven
 * @param witnesses the peers that those replicas need in order to vote; and the node itself, while an exclusion makes one need all members
 * @param lagging the peers that may lack entries of a stream that this node leads
 * @param unreachable the peers that it has lost touch with, or is shunning
 * @param fitness whether it should lead streams
 * @param full whether its disk has no room for appends
 * @param lacksTime whether it refuses appends for want of the time of day, which only nodes of the first release did
 * @param probe the latest {@link RegistryReply.Probe} that it has heard of, or 0
 * @param reached the peers of that probe that have answered a ping sent after the node heard of it; and the node itself,
 *     once its disk has flushed since then
 * @param cut whether it is cut off from its peers
 * @param relayed those of {@code unreachable} that it reaches through a third node. It is empty before the fourth cluster version
 * @param savedCopies how many files it keeps of events that streams went on without after a vouch. It is 0 before that version
 * @param demoted whether it leaves the lead to other members, because it is much later than its peers. It is false before that version
 * @param nearlyFull whether its disk is 90% full, with whatever files. It is false before the fifth cluster version
 */
public record NodeHealth(
        boolean audited,
        NodeList uncompared,
        long unprovenReplicas,
        NodeList witnesses,
        NodeList lagging,
        NodeList unreachable,
        Fitness fitness,
        boolean full,
        boolean lacksTime,
        long probe,
        NodeList reached,
        PeerCut cut,
        NodeList relayed,
        int savedCopies,
        boolean demoted,
        boolean nearlyFull) {
    /** Bits of one byte, which in older logs and states is only ever {@code FULL} or 0. */
    private static final int FULL = 1;

    private static final int LACKS_TIME = 2;
    private static final int HAS_FOURTH_VERSION_FIELDS = 4;
    private static final int DEMOTED = 8;
    private static final int NEARLY_FULL = 16;
    private static final int PARTIAL_CUT = 32;
    private static final int ISOLATED = 64;

    /** The state of a node that has started and has not reported yet. */
    public static final NodeHealth UNKNOWN = withoutTrouble(false);

    public static final NodeHealth FINE = withoutTrouble(true);

    /** The report of one event loop, which does not know whether the whole node is cut off. */
    public NodeHealth(
            boolean audited,
            NodeList uncompared,
            long unprovenReplicas,
            NodeList witnesses,
            NodeList lagging,
            NodeList unreachable,
            Fitness fitness,
            boolean full,
            boolean lacksTime,
            long probe,
            NodeList reached) {
        this(
                audited,
                uncompared,
                unprovenReplicas,
                witnesses,
                lagging,
                unreachable,
                fitness,
                full,
                lacksTime,
                probe,
                reached,
                PeerCut.NONE,
                NodeList.EMPTY,
                0,
                false,
                false);
    }

    public NodeHealth withCut(PeerCut found) {
        return with(lagging, found, relayed, savedCopies, demoted, nearlyFull);
    }

    public NodeHealth withLagging(NodeList behind) {
        return with(behind, cut, relayed, savedCopies, demoted, nearlyFull);
    }

    public NodeHealth withRelayed(NodeList peers) {
        return with(lagging, cut, peers, savedCopies, demoted, nearlyFull);
    }

    public NodeHealth withSavedCopies(int files) {
        return with(lagging, cut, relayed, files, demoted, nearlyFull);
    }

    public NodeHealth withDemoted(boolean isDemoted) {
        return with(lagging, cut, relayed, savedCopies, isDemoted, nearlyFull);
    }

    public NodeHealth withNearlyFull(boolean isNearlyFull) {
        return with(lagging, cut, relayed, savedCopies, demoted, isNearlyFull);
    }

    private NodeHealth with(
            NodeList behind,
            PeerCut found,
            NodeList throughRelays,
            int files,
            boolean isDemoted,
            boolean isNearlyFull) {
        return new NodeHealth(
                audited,
                uncompared,
                unprovenReplicas,
                witnesses,
                behind,
                unreachable,
                fitness,
                full,
                lacksTime,
                probe,
                reached,
                found,
                throughRelays,
                files,
                isDemoted,
                isNearlyFull);
    }

    private static NodeHealth withoutTrouble(boolean audited) {
        NodeList none = NodeList.EMPTY;
        return new NodeHealth(audited, none, 0, none, none, none, Fitness.FIT, false, false, 0, none);
    }

    /** Whether every replica of the node can vote without the help of any particular peer. */
    public boolean isProven() {
        return audited && uncompared.isEmpty() && unprovenReplicas == 0;
    }

    /** The peers that it reaches neither directly nor through a relay. */
    public NodeList cutOff() {
        return relayed.isEmpty() ? unreachable : unreachable.filter(peer -> !relayed.contains(peer));
    }

    /** Whether nothing that is wrong with the node itself makes it refuse appends. */
    public boolean takesAppends() {
        return !full && !lacksTime;
    }

    /** Combines the reports of two event loops of one node. */
    public NodeHealth plus(NodeHealth other) {
        return new NodeHealth(
                audited && other.audited,
                uncompared.union(other.uncompared),
                unprovenReplicas + other.unprovenReplicas,
                witnesses.union(other.witnesses),
                lagging.union(other.lagging),
                unreachable.union(other.unreachable),
                fitness.worse(other.fitness),
                full || other.full,
                lacksTime || other.lacksTime,
                Math.min(probe, other.probe),
                reached.filter(other.reached::contains),
                PeerCut.NONE,
                relayed.union(other.relayed)
                        .filter(peer ->
                                !cutOff().contains(peer) && !other.cutOff().contains(peer)),
                Math.max(savedCopies, other.savedCopies),
                demoted || other.demoted,
                nearlyFull || other.nearlyFull);
    }

    public static NodeHealth read(WireReader in) {
        boolean audited = in.bool();
        NodeList uncompared = NodeList.read(in);
        long unprovenReplicas = in.varlong();
        NodeList witnesses = NodeList.read(in);
        NodeList lagging = NodeList.read(in);
        NodeList unreachable = NodeList.read(in);
        Fitness fitness = in.oneOf(Fitness.values());
        int flags = in.u8();
        boolean hasMore = (flags & HAS_FOURTH_VERSION_FIELDS) != 0;
        return new NodeHealth(
                audited,
                uncompared,
                unprovenReplicas,
                witnesses,
                lagging,
                unreachable,
                fitness,
                (flags & FULL) != 0,
                (flags & LACKS_TIME) != 0,
                in.varlong(),
                NodeList.read(in),
                (flags & ISOLATED) != 0
                        ? PeerCut.ISOLATED
                        : (flags & PARTIAL_CUT) != 0 ? PeerCut.PARTIAL : PeerCut.NONE,
                hasMore ? NodeList.read(in) : NodeList.EMPTY,
                hasMore ? in.varint() : 0,
                (flags & DEMOTED) != 0,
                (flags & NEARLY_FULL) != 0);
    }

    public void write(WireWriter out) {
        out.bool(audited);
        uncompared.write(out);
        out.varint(unprovenReplicas);
        witnesses.write(out);
        lagging.write(out);
        unreachable.write(out);
        out.u8(fitness.ordinal());
        boolean hasMore = !relayed.isEmpty() || savedCopies != 0;
        out.u8((full ? FULL : 0)
                | (hasMore ? HAS_FOURTH_VERSION_FIELDS : 0)
                | (demoted ? DEMOTED : 0)
                | (nearlyFull ? NEARLY_FULL : 0)
                | (lacksTime ? LACKS_TIME : 0)
                | (cut == PeerCut.PARTIAL ? PARTIAL_CUT : 0)
                | (cut == PeerCut.ISOLATED ? ISOLATED : 0));
        out.varint(probe);
        reached.write(out);
        if (hasMore) {
            relayed.write(out);
            out.varint(savedCopies);
        }
    }
}
