package io.streamlift.node.replication;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;
import io.streamlift.protocol.cluster.NodeList;
import java.util.HashMap;
import java.util.Map;

/**
 * A pre-vote: asks the quorum whether to take over, before any promise is made. Without it, one node with a bad link would
 * depose healthy leaders. It counts answers as the {@link Election} will, since a candidate that cannot reach the peers
 * which unproven voters need would never win, and would keep a member that can from standing. It only saves disruption:
 * safety rests on the election alone.
 */
public final class PreVote {
    private static final long RESEND_MILLIS = 100;

    /**
     * Members deny a candidate that is far behind, even beside an unfit leader. If the leader itself has not answered by this time, it may
     * never. The candidate then no longer says where its log ends, since by yielding it brings the stream to a better member.
     */
    private static final long LEADER_ANSWER_MILLIS = 500;

    /** How a canvass ends, unless its owner gives up first. */
    public interface Listener {
        /** A majority sees no live leader. {@code highest} is the highest promise among them. */
        void preVoteWon(Ballot highest);

        void preVoteLost(int leader);
    }

    private final LocalNode local;
    private final Replica replica;
    private final Listener listener;

    /** For each member that has answered, the leader it believes to be alive, or nobody. */
    private final Map<Integer, Integer> opinions = new HashMap<>(4);

    private final Voters voters;
    private Ballot highest = Ballot.NONE;

    private final long beganMillis;
    private long askedMillis;

    public PreVote(LocalNode local, Replica replica, Listener listener) {
        this.local = local;
        this.replica = replica;
        this.listener = listener;
        beganMillis = local.nowMillis();
        voters = new Voters(replica.record(), false);
        opinions.put(local.self(), NodeList.NOBODY);
    }

    public void ask() {
        askedMillis = local.nowMillis();
        boolean tellsEnd = local.hasFifthVersion() && askedMillis - beganMillis < LEADER_ANSWER_MILLIS;
        var request = new StreamMessage.PreVoteRequest(
                tellsEnd ? replica.log().last().position() : StreamMessage.PreVoteRequest.UNTOLD);
        replica.record().quorum().stream().filter(this::isWanted).forEach(node -> local.send(node, replica, request));
        decide();
    }

    public void heard(int from, StreamMessage.PreVoteResponse opinion) {
        if (voters.votes(from)) {
            voters.setNeeds(from, opinion.requiredPeers());
        }
        highest = highest.max(opinion.promised());
        opinions.put(from, opinion.leader());
        if (opinion.leader() == from) {
            listener.preVoteLost(from);
        } else {
            decide();
        }
    }

    public void tick() {
        if (local.nowMillis() - askedMillis >= RESEND_MILLIS
                && replica.record().quorum().count(this::shouldAskAgain) > 0) {
            ask();
        } else {
            decide();
        }
    }

    /** Whether a majority sees no leader, and yet the members in reach could not elect this one. */
    public boolean isHopeless() {
        return replica.record().quorum().majority(this::agrees) && !voters.carries(voters.maskOf(local::isAlive));
    }

    private boolean shouldAskAgain(int node) {
        return isWanted(node) && local.hasEchoed(node, askedMillis);
    }

    /** An unproven member is asked again: what it needs shrinks as its node compares with peers. */
    private boolean isWanted(int node) {
        return node != local.self() && !(agrees(node) && voters.vouchesFor(voters.maskOf(opinions::containsKey), node));
    }

    private void decide() {
        NodeList quorum = replica.record().quorum();
        voters.setNeeds(local.self(), local.requiredPeers(replica));
        if (quorum.majority(this::agrees) && voters.carries(voters.maskOf(opinions::containsKey))) {
            listener.preVoteWon(highest);
        } else if (quorum.all(node -> opinions.containsKey(node) || !local.isAlive(node))) {
            // If the rival seems dead from here, the others may just not have noticed yet, so we go on asking.
            int rival = quorum.first(node -> opinions.containsValue(node) && !agrees(node) && local.isAlive(node));
            if (rival != NodeList.NOBODY) {
                listener.preVoteLost(rival);
            }
        }
    }

    /** A member also agrees if the node it names has itself said that it does not lead. */
    private boolean agrees(int node) {
        Integer named = opinions.get(node);
        return named != null && (named == NodeList.NOBODY || opinions.getOrDefault(named, named) == NodeList.NOBODY);
    }
}
