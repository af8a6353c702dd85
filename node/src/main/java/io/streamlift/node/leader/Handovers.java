package io.streamlift.node.leader;

import io.streamlift.node.dedup.EarlyIds;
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

    /** A hot stream leaves a node with this much jitter, for a member that has a third as much. It returns at half of either. */
    private static final int JITTERY_PER_MILLE = 50;

    private static final int JITTER_RATIO = 3;

    /** The ids of about 30 appends a second. */
    private static final long HOT_ID_BYTES = 256 << 10;

    /** Time for the next in line to gather the ids. It also bounds how often a stream can change hands for jitter. */
    private static final long LEAST_TERM_MILLIS = 20_000;

    /** An heir that has not stood for election by then has missed the handover, or declined it. */
    private static final long HEIR_MILLIS = 300;

    private record Heir(int node, Ballot after, long untilMillis) {}

    final TailPace tailPace;

    private final LeaderContext shard;
    private final Map<StreamName, Heir> heirs = new HashMap<>();
    private int slowHandoversLeft;
    private long longStreamWonMillis = Long.MIN_VALUE / 2;

    Handovers(LeaderContext shard) {
        this.shard = shard;
        tailPace = new TailPace(shard);
    }

    void tick() {
        tailPace.tick();
        slowHandoversLeft = SLOW_HANDOVERS_PER_TICK;
        heirs.values().removeIf(heir -> heir.untilMillis() <= shard.nowMillis());
    }

    /** A slow or lossy node gives each stream that is asked for to a fit member, as fast as those can be expected to take them. */
    public void ifSlow(Leader leader) {
        if (isShedding()) {
            asSlow(leader, Successors.fitter(shard, leader.record(), leader::mayHandOverTo));
        }
    }

    boolean asSlow(Leader leader, int successor) {
        boolean handedOver = slowHandoversLeft > 0 && toAny(leader, successor);
        if (handedOver) {
            slowHandoversLeft--;
            shard.stats.count(Stat.HANDOVERS_WHEN_SLOW);
        }
        return handedOver;
    }

    /** Whether {@link #ifSlow} might find a member to give such a stream to. */
    boolean wouldAsSlow(StreamRecord record) {
        return isShedding() && Successors.fitter(shard, record, member -> member != shard.self()) != NodeList.NOBODY;
    }

    /**
     * Only hot streams leave a node for its {@link io.streamlift.node.pacing.Jitter jitter}. Each costs an election and a
     * redirect of every client, which others would not earn back. See journal/jittery-leaders.md.
     */
    public void ifJittery(Leader leader) {
        int own = shard.jitter.perMille();
        if (!isHotBesideJitter(leader.record(), leader.idBytes())
                || !leader.isOfLongStream()
                || shard.nowMillis() - longStreamWonMillis < LEAST_TERM_MILLIS) {
            return;
        }
        int next = EarlyIds.nextInLine(leader.record(), shard.self());
        if (leader.mayHandOverTo(next)
                && Successors.isReadyToLead(shard, next)
                && own >= JITTER_RATIO * shard.peers.health.jitterPerMille(next)) {
            shard.stats.count(Stat.HANDOVERS_FOR_JITTER);
            leader.handOver(next);
        }
    }

    /** Whether {@link #ifJittery} might give such a stream away, which a row cannot do. */
    boolean isHotBesideJitter(StreamRecord record, long idBytes) {
        return idBytes >= HOT_ID_BYTES && record.factor() > 1 && shard.jitter.perMille() >= JITTERY_PER_MILLE;
    }

    /** Whether the preferred leader would soon pass the stream on again, if it were given it back. */
    boolean isPreferredTooJittery(Leader leader) {
        int theirs = shard.peers.health.jitterPerMille(leader.record().quorum().get(0));
        return leader.isOfLongStream()
                && 2 * theirs >= Math.max(JITTERY_PER_MILLE, JITTER_RATIO * shard.jitter.perMille());
    }

    void won(Leader leader) {
        if (leader.isOfLongStream()) {
            longStreamWonMillis = shard.nowMillis();
        }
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
        return shard.load.isStruggling() && slowHandoversLeft > 0;
    }
}
