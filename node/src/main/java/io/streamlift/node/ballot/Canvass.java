package io.streamlift.node.ballot;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.cluster.NodeList;

/**
 * Asks the quorum whether to take over, before any promise is made. Without it, one node with a bad link would depose
 * healthy leaders. It only saves disruption: safety rests on the {@link Election} alone.
 */
public final class Canvass {
    private static final long RESEND_MILLIS = 100;

    /** How a canvass ends, unless its owner gives up first. */
    public interface Listener {
        /** A majority sees no live leader. {@code highest} is the highest promise among them. */
        void encouraged(Ballot highest);

        void discouraged(int leader);
    }

    private final ShardContext shard;
    private final Replica replica;
    private final Listener listener;
    private NodeList agreed;
    private NodeList answered;
    private Ballot highest = Ballot.NONE;
    private int rival = NodeList.NOBODY;
    private long askedMillis;

    public Canvass(ShardContext shard, Replica replica, Listener listener) {
        this.shard = shard;
        this.replica = replica;
        this.listener = listener;
        this.agreed = NodeList.of(shard.self());
        this.answered = agreed;
    }

    public void ask() {
        askedMillis = shard.nowMillis();
        replica.record().quorum().stream()
                .filter(node -> !agreed.contains(node))
                .forEach(node -> shard.send(node, replica, new StreamMessage.Canvass()));
        decide();
    }

    public void heard(int from, StreamMessage.Opinion opinion) {
        highest = highest.max(opinion.promised());
        answered = answered.union(NodeList.of(from));
        if (opinion.leader() == from) {
            listener.discouraged(from);
            return;
        }
        if (opinion.leader() == NodeList.NOBODY) {
            agreed = agreed.union(NodeList.of(from));
        } else {
            rival = opinion.leader();
        }
        decide();
    }

    public void tick() {
        if (shard.nowMillis() - askedMillis >= RESEND_MILLIS) {
            ask();
        }
    }

    private void decide() {
        NodeList quorum = replica.record().quorum();
        if (quorum.majority(agreed::contains)) {
            listener.encouraged(highest);
        } else if (rival != NodeList.NOBODY
                && shard.peers.isAlive(rival)
                && quorum.all(node -> answered.contains(node) || !shard.peers.isAlive(node))) {
            // If the rival seems dead from here, the others may just not have noticed yet, so we go on asking.
            listener.discouraged(rival);
        }
    }
}
