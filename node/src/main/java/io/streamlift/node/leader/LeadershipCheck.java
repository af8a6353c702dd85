package io.streamlift.node.leader;

import io.streamlift.protocol.cluster.NodeList;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * P7: a leader that was deposed without hearing of it would leave its tails silent, so those with tails confirm their
 * ballots now and then.
 *
 * <p>Whoever votes for another leader tells the last one, unless it takes that for down, and then its pings say so. So a
 * leader that has been in touch with a majority all along, as both ends see it, has heard, and only the others confirm
 * often. They are kept by quorum, so that one dead peer costs no work for each stream.
 *
 * <p>A lone owner is displaced only by a copy of its disk, which the registry would tell it of. While it does not hear the
 * registry, one question to its witnesses does for all its streams.
 */
final class LeadershipCheck {
    private static final long CONFIRM_MILLIS = 60_000;
    private static final long TROUBLED_CONFIRM_MILLIS = 3_000;
    private static final int ROUND_TICKS = 600;
    private static final int TROUBLED_ROUND_TICKS = 10;

    /** Long enough for several rounds, and for all to have confirmed since the trouble ended. */
    private static final long TROUBLE_MILLIS = 8_000;

    /** A {@link Leader}, or the row that it has been folded into. */
    interface Tailed {
        boolean hasTails();

        /** When it last asked for a round, or sent an entry that has been committed. */
        long confirmedMillis();

        /** Makes sure of the ballot with a round. */
        void confirm();
    }

    /** One stream's place in the check, which it keeps when it changes form. */
    static final class Patrol {
        Tailed subject;
        private NodeList quorum = NodeList.EMPTY;

        Patrol(Tailed subject) {
            this.subject = subject;
        }
    }

    private static final class Beat {
        final ArrayDeque<Patrol> leaders = new ArrayDeque<>();
        double visitsDue;
    }

    private final LeaderContext shard;
    private final Map<NodeList, Beat> beats = new LinkedHashMap<>();
    private boolean askingWitnesses;

    LeadershipCheck(LeaderContext shard) {
        this.shard = shard;
    }

    /** To be called when the leader gains a tail, and when its quorum may have changed. */
    void include(Leader leader) {
        NodeList quorum = leader.record().quorum();
        if (leader.hasTails() && !quorum.equals(leader.patrol().quorum)) {
            leader.patrol().quorum = quorum;
            beats.computeIfAbsent(quorum, _ -> new Beat()).leaders.add(leader.patrol());
        }
    }

    void tick() {
        beats.values().removeIf(beat -> beat.leaders.isEmpty());
        for (Map.Entry<NodeList, Beat> entry : List.copyOf(beats.entrySet())) {
            NodeList quorum = entry.getKey();
            Beat beat = entry.getValue();
            boolean steady = shard.soleMember.isAllOf(quorum)
                    ? checkWitnesses()
                    : quorum.majority(node -> node == shard.self() || isSteady(node));
            beat.visitsDue += (double) beat.leaders.size() / (steady ? ROUND_TICKS : TROUBLED_ROUND_TICKS);
            for (; beat.visitsDue >= 1 && !beat.leaders.isEmpty(); beat.visitsDue--) {
                visit(beat, quorum, steady);
            }
        }
    }

    private boolean isSteady(int peer) {
        return shard.peers.isSteadyBothWays(peer, TROUBLE_MILLIS) && !shard.peers.health.isSilent(peer);
    }

    /** Says whether this node can still take itself for the only process with its id. */
    private boolean checkWitnesses() {
        if (!shard.registryClient.isOutOfTouch()) {
            return true;
        }
        if (!askingWitnesses) {
            askingWitnesses = true;
            shard.witnessClient.afterConfirmed(() -> askingWitnesses = false);
        }
        return !shard.witnessClient.isStuck();
    }

    private void visit(Beat beat, NodeList quorum, boolean steady) {
        Patrol patrol = beat.leaders.remove();
        Tailed leader = patrol.subject;
        if (!quorum.equals(patrol.quorum)) {
            return;
        }
        if (!leader.hasTails()) {
            patrol.quorum = NodeList.EMPTY;
            return;
        }
        beat.leaders.add(patrol);
        if (steady && quorum.size() == 1) {
            return;
        }
        long sinceMillis = shard.nowMillis() - leader.confirmedMillis();
        if (sinceMillis > (steady ? CONFIRM_MILLIS : TROUBLED_CONFIRM_MILLIS)
                || !quorum.majority(node -> !shard.peers.health.isMissed(node))) {
            leader.confirm();
        }
    }
}
