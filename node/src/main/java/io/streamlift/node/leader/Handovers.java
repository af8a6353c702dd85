package io.streamlift.node.leader;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replication.LeaderTerm;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashMap;
import java.util.Map;

/**
 * The reasons for which a shard's leaders give their streams to other members. {@link Successors} chooses to which. A
 * method that returns true has ended its leader.
 */
public final class Handovers {
    private static final int SLOW_HANDOVERS_PER_TICK = 100;

    /** An heir that has not stood for election by then has missed the handover, or declined it. */
    private static final long HEIR_MILLIS = 300;

    private record Heir(int node, Ballot after, long untilMillis) {}

    final TailPace tailPace;

    private final LeaderContext shard;
    private final Map<StreamName, Heir> heirs = new HashMap<>();
    private int slowHandoversLeft;

    Handovers(LeaderContext shard) {
        this.shard = shard;
        tailPace = new TailPace(shard);
    }

    void tick() {
        tailPace.tick();
        slowHandoversLeft = SLOW_HANDOVERS_PER_TICK;
        heirs.values().removeIf(heir -> heir.untilMillis() <= shard.nowMillis());
    }

    /** A slow, lossy or demoted node gives each stream that is asked for to a fit member, as fast as those can be expected to take them. */
    public void ifSlow(Leader leader) {
        if (isShedding()) {
            asSlow(leader, Successors.fitter(shard, leader.record(), leader::mayHandOverTo));
        }
    }

    boolean asSlow(Leader leader, int successor) {
        boolean handedOver = slowHandoversLeft > 0 && toAny(leader, successor);
        if (handedOver) {
            slowHandoversLeft--;
            shard.stats.count(shard.load.isStruggling() ? Stat.HANDOVERS_WHEN_SLOW : Stat.HANDOVERS_FOR_JITTER);
        }
        return handedOver;
    }

    /** Whether {@link #ifSlow} might find a member to give such a stream to. */
    boolean wouldAsSlow(StreamRecord record) {
        return isShedding() && Successors.fitter(shard, record, member -> member != shard.self()) != NodeList.NOBODY;
    }

    void handedOverLongStream(Replica replica, int successor) {
        heirs.put(replica.stream(), new Heir(successor, replica.state().promised(), shard.nowMillis() + HEIR_MILLIS));
    }

    /**
     * The member that has just been handed a long stream and is yet to be heard from, or {@link NodeList#NOBODY}. Requests
     * that were on their way must follow it there, or they would have this node stand against it.
     */
    public int awaitedHeir(Replica replica) {
        Heir heir = heirs.isEmpty() ? null : heirs.get(replica.stream());
        return heir != null && heir.after().equals(replica.state().promised()) && shard.peers.isAlive(heir.node())
                ? heir.node()
                : NodeList.NOBODY;
    }

    /** Gives the stream up before the node stops. */
    public void beforeStop(Leader leader) {
        LeaderTerm term = leader.term();
        boolean handedOver = term != null
                && (leader.onAgenda.isListed() || leader.hasTails())
                && toAny(leader, leader.record().quorum().first(term.members()::canSucceed));
        if (!handedOver) {
            leader.resign(NodeList.NOBODY);
        }
    }

    /** For a leader whose disk is full. */
    boolean toMemberWithRoom(Leader leader) {
        return toAny(leader, Successors.withRoom(shard, leader.record(), leader::mayHandOverInMoveTo));
    }

    /** For a leader in mid-move that cannot reach the registry. */
    boolean ifMoveIsStranded(Leader leader) {
        LeaderTerm term = leader.term();
        return leader.move() != null
                && term != null
                && toAny(leader, Successors.nearRegistry(shard, leader.record(), term.members()::canSucceed));
    }

    /** A member plans only moves whose nodes it reaches. So it can lead one that a cut link would make this node give up. */
    boolean ifTargetIsOutOfReach(Leader leader) {
        return leader.planner != NodeList.NOBODY
                && !leader.record().next().all(shard.peers::isAlive)
                && leader.mayHandOverInMoveTo(leader.planner)
                && toAny(leader, leader.planner);
    }

    static boolean toAny(Leader leader, int successor) {
        if (successor != NodeList.NOBODY) {
            leader.handOver(successor);
        }
        return successor != NodeList.NOBODY;
    }

    private boolean isShedding() {
        return (shard.load.isStruggling() || shard.peers.health.isDemoted(shard.self())) && slowHandoversLeft > 0;
    }
}
