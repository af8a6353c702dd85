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
 * The reasons for which a shard's leaders give their streams to other members. {@link Successors} chooses to which, and
 * {@link Heirs} says when. A method that returns true has ended its leader.
 */
public final class Handovers {
    private static final int SLOW_HANDOVERS_PER_TICK = 100;

    /** An heir that has not stood for election by then has missed the handover, or declined it. */
    private static final long HEIR_MILLIS = 300;

    private record Heir(int node, Ballot after, long untilMillis) {}

    final TailPace tailPace;
    final Heirs heirs;

    private final LeaderContext shard;
    private final Map<StreamName, Heir> awaited = new HashMap<>();
    private int slowHandoversLeft;

    Handovers(LeaderContext shard, Heirs heirs) {
        this.heirs = heirs;
        this.shard = shard;
        tailPace = new TailPace(shard);
    }

    void tick() {
        tailPace.tick();
        slowHandoversLeft = SLOW_HANDOVERS_PER_TICK;
        awaited.values().removeIf(heir -> heir.untilMillis() <= shard.nowMillis());
    }

    /** A slow, lossy or demoted node gives each stream that is asked for to a fit member, as fast as those can be expected to take them. */
    public void ifSlow(Leader leader) {
        if (isShedding()) {
            asSlow(leader, fitterThan(leader));
        }
    }

    /** Clients that avoid this node ask the first of the fit members, so the others are asked only if that one takes its time. */
    int fitterThan(Leader leader) {
        int first = Successors.fitter(shard, leader.record(), leader::mayHandOverTo);
        if (first == NodeList.NOBODY || isReady(leader, first)) {
            return first;
        }
        return heirs.isTakingLong(leader, first)
                ? Successors.fitter(
                        shard, leader.record(), member -> leader.mayHandOverTo(member) && isReady(leader, member))
                : NodeList.NOBODY;
    }

    /** For a new leader that has many ids yet to read, as after a restart. A member that has them can serve the appends at once. */
    boolean ifOthersHaveIds(Leader leader) {
        boolean handedOver = leader.retries().isLoadingMany()
                && toAny(
                        leader,
                        leader.record()
                                .quorum()
                                .first(member -> leader.mayHandOverInMoveTo(member)
                                        && !shard.peers.health.isSlow(member)
                                        && !shard.peers.health.isFull(member)
                                        && heirs.hasAnswered(leader, member)));
        shard.stats.add(Stat.HANDOVERS_FOR_IDS, handedOver ? 1 : 0);
        return handedOver;
    }

    /**
     * Whether a move that is due to go joint may do so. If it leaves this node out, its promotion cannot wait for the heir. Nor should
     * that of a node which is only waiting for members to give the stream to.
     */
    boolean mayEndMove(Leader leader, LeaderTerm term) {
        StreamRecord record = leader.record();
        int heir = record.next().get(0);
        boolean leaves = !record.next().contains(shard.self());
        if (!leaves && isShedding() && record.factor() == 1) {
            heir = record.next().first(node -> node != shard.self() && Successors.isReadyToLead(shard, node));
            leaves = true;
        }
        return heir == NodeList.NOBODY
                || heir == shard.self()
                || !term.members().isSynced(heir)
                || isReady(leader, heir)
                || !leaves;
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
        awaited.put(replica.stream(), new Heir(successor, replica.state().promised(), shard.nowMillis() + HEIR_MILLIS));
    }

    /**
     * The member that has just been handed a long stream and is yet to be heard from, or {@link NodeList#NOBODY}. Requests
     * that were on their way must follow it there, or they would have this node stand against it.
     */
    public int awaitedHeir(Replica replica) {
        Heir heir = awaited.isEmpty() ? null : awaited.get(replica.stream());
        return heir != null && heir.after().equals(replica.state().promised()) && shard.peers.isAlive(heir.node())
                ? heir.node()
                : NodeList.NOBODY;
    }

    /** For a leader whose disk is full. It takes no appends, so they would gain nothing if it waited for its heir. */
    boolean toMemberWithRoom(Leader leader) {
        return toAny(leader, Successors.withRoom(shard, leader.record(), leader::mayHandOverInMoveTo));
    }

    /** For a leader in mid-move that cannot reach the registry. */
    boolean ifMoveIsStranded(Leader leader) {
        LeaderTerm term = leader.term();
        return leader.move() != null
                && term != null
                && toAny(
                        leader,
                        Successors.nearRegistry(
                                shard,
                                leader.record(),
                                member -> term.members().canSucceed(member) && isReady(leader, member)));
    }

    /** A member plans only moves whose nodes it reaches. So it can lead one that a cut link would make this node give up. */
    boolean ifTargetIsOutOfReach(Leader leader) {
        return leader.planner != NodeList.NOBODY
                && !leader.record().next().all(shard.peers::isAlive)
                && leader.mayHandOverInMoveTo(leader.planner)
                && isReady(leader, leader.planner)
                && toAny(leader, leader.planner);
    }

    private boolean isReady(Leader leader, int member) {
        return heirs.isReady(leader, member, Heirs.Need.PRESSING);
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
