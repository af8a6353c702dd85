package io.streamlift.node.outbox;

import io.streamlift.node.peer.PeerMessage;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;

/**
 * Reaches a peer through a third node, when a lasting cut of their own link keeps a stream from moving or one of its members behind.
 * Whole frames are passed on unread, so to replication a relay is only a network that may lose or reorder them.
 *
 * <p>Pings keep to the direct link. So the peer stays {@linkplain Peers#unreachable unreachable} in every report, and the
 * relaying ends with the first pong. Only the count of waiting streams relies on a relay.
 */
public final class PeerRelays {
    /** By then a dead peer is listed as down, and a wave has turned to other targets if it has any. */
    private static final long FOR_A_MOVE_AFTER_MILLIS = 15_000;

    /** As long as a dead member's streams usually wait for repair. */
    private static final long FOR_A_MEMBER_AFTER_MILLIS = 60_000;

    /** This many nodes are tried besides those that the shard has had dealings with. */
    private static final int NEAREST_CANDIDATES = 8;

    private final PeerTable table;
    private final PeerOutbox outbox;
    private final FailureDetector detector;
    private final Membership membership;
    private long probedAt;
    private int rounds;

    PeerRelays(PeerTable table, PeerOutbox outbox, FailureDetector detector, Membership membership) {
        this.table = table;
        this.outbox = outbox;
        this.detector = detector;
        this.membership = membership;
    }

    /** Notes that a move cannot begin without the node. */
    public void neededForMove(int node) {
        Peer peer = table.get(node);
        peer.needsRelay |= isCutFor(peer, FOR_A_MOVE_AFTER_MILLIS);
    }

    /** Notes that the node may lack events of a stream that this one leads. */
    public void neededForMember(int node) {
        Peer peer = table.watched(node);
        peer.needsRelay |= isCutFor(peer, FOR_A_MEMBER_AFTER_MILLIS);
    }

    public void tick() {
        boolean any = false;
        for (Peer peer : table.all()) {
            peer.needsRelay = peer.needsRelay && isCutFor(peer, 0);
            any |= peer.needsRelay;
        }
        if (any && table.awakeMillis - probedAt >= FailureDetector.PING_MILLIS) {
            probedAt = table.awakeMillis;
            int candidate = nextCandidate();
            table.select(peer -> peer.needsRelay).stream()
                    .mapToObj(table::get)
                    .forEach(peer -> probe(peer, carries(peer) ? peer.relay : candidate));
        }
    }

    private void probe(Peer peer, int relay) {
        if (relay != NodeList.NOBODY) {
            table.watched(relay);
            outbox.sendThrough(relay, peer.id, new PeerMessage.RelayProbe(relay, false));
        }
    }

    /** A probe of the node's, or its answer to one, has come through that relay. One that works is kept, so that frames stay in order. */
    public void heard(int node, int relay) {
        Peer peer = table.watched(node);
        boolean wasCarried = carries(peer);
        if (relay != peer.relay && !wasCarried) {
            peer.relay = relay;
            peer.relayed = new PeerOutbox.Pending(node, relay);
        }
        if (relay == peer.relay) {
            peer.relayHeardAt = table.awakeMillis;
        }
        if (!wasCarried && carries(peer)) {
            detector.noteReturn(peer);
        }
    }

    public void answer(int node, int relay) {
        outbox.sendThrough(relay, node, new PeerMessage.RelayProbe(relay, true));
    }

    /** This node is the relay. It queues nothing beyond what a link may hold. */
    public void forward(PeerMessage.Relayed message) {
        if (!outbox.isCongested(message.target())) {
            outbox.sendAlone(message.target(), message);
        }
    }

    /** Whether messages for the node take a relay just now. */
    public boolean carries(int node) {
        return carries(table.get(node));
    }

    boolean carries(Peer peer) {
        return peer.down
                && table.awakeMillis - peer.relayHeardAt < FailureDetector.OVERDUE_MILLIS
                && !table.watched(peer.relay).down;
    }

    /** Where a message for the peer is gathered. */
    PeerOutbox.Pending pendingOf(Peer peer) {
        return peer.relayed != null && carries(peer) ? peer.relayed : peer.pending;
    }

    private boolean isCutFor(Peer peer, long millis) {
        return peer.down && table.awakeMillis - peer.changedAt >= millis && isListedUp(peer);
    }

    private int nextCandidate() {
        NodeList candidates = NodeList.of(
                        table.otherIds().limit(NEAREST_CANDIDATES).toArray())
                .union(table.select(peer -> peer.everAnswered))
                .filter(node -> !table.get(node).down && isListedUp(table.get(node)));
        return candidates.isEmpty() ? NodeList.NOBODY : candidates.get(Math.floorMod(rounds++, candidates.size()));
    }

    private boolean isListedUp(Peer peer) {
        NodeInfo info = membership.view().node(peer.id);
        return info != null && info.state() == NodeInfo.State.UP;
    }
}
