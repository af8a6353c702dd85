package io.streamlift.node.leader;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replication.Lag;
import io.streamlift.node.replication.LeaderTerm;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Tells candidates whether this member sees a live leader. The members of a quorum notice a failure some ticks apart, so one
 * that has named a leader answers again as soon as it misses that leader too. See journal/where-a-failover-goes.md.
 */
public final class PreVoteResponder {
    /** A candidate that is still waiting by then has asked again. */
    private static final long MEMORY_MILLIS = 700;

    private static final int MAX_DENIALS_FOR_A_LEADER = 8_192;

    private record Denial(StreamName stream, int candidate, long atMillis) {}

    private final LeaderContext shard;
    private final Leaders leaders;

    /** By the leader that they named, the oldest first. */
    private final Map<Integer, Queue<Denial>> denials = new LinkedHashMap<>();

    PreVoteResponder(LeaderContext shard, Leaders leaders) {
        this.shard = shard;
        this.leaders = leaders;
    }

    public void answer(Replica replica, int candidate, long candidateEnd) {
        int live = liveLeader(replica, candidate, wouldYield(replica, candidate, candidateEnd));
        if (live != NodeList.NOBODY && live != shard.self()) {
            Queue<Denial> same = denials.computeIfAbsent(live, _ -> new ArrayDeque<>());
            if (same.size() < MAX_DENIALS_FOR_A_LEADER) {
                same.add(new Denial(replica.stream(), candidate, shard.nowMillis()));
            }
        }
        tell(replica, candidate, live);
    }

    void tick() {
        long oldestMillis = shard.nowMillis() - MEMORY_MILLIS;
        denials.forEach((leader, same) -> {
            boolean missed = shard.peers.health.isMissed(leader);
            while (!same.isEmpty() && (missed || same.element().atMillis() < oldestMillis)) {
                Denial denial = same.remove();
                Replica replica = missed ? shard.cache.get(denial.stream()) : null;
                if (replica != null && Leaders.of(replica) == null) {
                    tell(replica, denial.candidate(), lastLeaderIfLive(replica, denial.candidate(), false));
                }
            }
        });
        denials.values().removeIf(Queue::isEmpty);
    }

    /** Whether the candidate's election would only end with its giving way to a better voter. */
    private boolean wouldYield(Replica replica, int candidate, long end) {
        return Lag.isFar(replica.state(), end)
                || (end < replica.log().committed().position() && !shard.peers.takesEvents(candidate));
    }

    private int liveLeader(Replica replica, int candidate, boolean wouldYield) {
        if (shard.load.fitness() == Fitness.SLOW && keepsTheLead(replica)) {
            // Its clients try the other members by the thousand, and a round for each would keep it slow.
            return shard.self();
        }
        Leader leader = leaders.current(replica);
        if (leader != null) {
            leaders.handovers.ifSlow(leader);
            leader = Leaders.of(replica);
        }
        if (leader == null || !leader.isLeaderOrCandidate()) {
            return lastLeaderIfLive(replica, candidate, wouldYield);
        }
        // The candidate has evidently missed something.
        leader.confirm();
        return shard.self();
    }

    private boolean keepsTheLead(Replica replica) {
        Leader leader = Leaders.of(replica);
        boolean leads = leader == null
                ? LeaderTerm.canResume(shard.replication, replica) && leaders.canReachMajority(replica.record())
                : leader.isLeaderOrCandidate();
        return leads && !leaders.handovers.wouldAsSlow(replica.record());
    }

    /**
     * A slow leader may take seconds just to load the replica, so a fit candidate need not hear from it. One that would yield relieves
     * nobody, and would depose the leader anew for each request.
     */
    private int lastLeaderIfLive(Replica replica, int candidate, boolean wouldYield) {
        Ballot promised = replica.state().promised();
        int last = promised.node();
        boolean live = last != shard.self()
                && last != candidate
                && replica.record().quorum().contains(last)
                && shard.peers.isInBoot(last, promised.boot())
                && (!shard.peers.health.shouldRelieve(last, candidate)
                        || (wouldYield && !shard.peers.health.isMissed(last)));
        return live ? last : NodeList.NOBODY;
    }

    private void tell(Replica replica, int candidate, int live) {
        shard.send(
                candidate,
                replica,
                new StreamMessage.PreVoteResponse(
                        live, replica.state().promised(), shard.membership.requiredPeers(replica.state())));
    }
}
