package io.streamlift.node.leader;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import java.util.function.IntPredicate;

/** Chooses the member that a leader should give its stream to. Each choice is {@link NodeList#NOBODY} if there is none.
 * {@code canSucceed} is tested last, since it may ask the member to get ready. */
final class Successors {
    private Successors() {}

    /** For a node that is slow or loses packets: a member that would serve the stream better. */
    static int fitter(LeaderContext shard, StreamRecord record, IntPredicate canSucceed) {
        return record.quorum().first(node -> isReadyToRelieve(shard, node) && canSucceed.test(node));
    }

    /** For a slow node that refuses requests. Even a busy member serves better, if a majority is no slower than that. */
    static int ofBackloggedNode(LeaderContext shard, StreamRecord record, IntPredicate preferred) {
        NodeList sound =
                record.quorum().filter(node -> isPeerWithRoom(shard, node) && !shard.peers.health.isSlow(node));
        if (!record.quorum().majority(sound::contains)) {
            return NodeList.NOBODY;
        }
        int best = sound.first(preferred);
        return best == NodeList.NOBODY ? sound.get(0) : best;
    }

    /** For a node whose disk is full. */
    static int withRoom(LeaderContext shard, StreamRecord record, IntPredicate canSucceed) {
        return record.quorum().first(node -> isPeerWithRoom(shard, node) && canSucceed.test(node));
    }

    /** Whether this node's disk is full, and a majority could take appends without it. */
    static boolean areNeededForRoom(LeaderContext shard, StreamRecord record) {
        return record.factor() > 1
                && !shard.disk.hasRoomForAppends()
                && record.quorum().majority(node -> isPeerWithRoom(shard, node));
    }

    /** Only the registry can end a move, so one whose leader cannot reach it goes to a member that can. */
    static int nearRegistry(LeaderContext shard, StreamRecord record, IntPredicate canSucceed) {
        return shard.registryClient.isLongOutOfTouch()
                ? record.quorum()
                        .first(node -> node != shard.self()
                                && shard.peers.health.reachesRegistry(node)
                                && canSucceed.test(node))
                : NodeList.NOBODY;
    }

    /** Whether the stream's preferred leader is another node, and in a state to be given it back. */
    static boolean isPreferredReady(LeaderContext shard, StreamRecord record) {
        int preferred = record.quorum().get(0);
        return preferred != shard.self() && isReadyToLead(shard, preferred);
    }

    /** A full member would only pass the stream on again. */
    static boolean isReadyToLead(LeaderContext shard, int member) {
        return shard.peers.health.isFit(member) && !shard.peers.health.isFull(member);
    }

    private static boolean isReadyToRelieve(LeaderContext shard, int member) {
        return isReadyToLead(shard, member)
                || (shard.peers.health.shouldRelieve(shard.self(), member) && !shard.peers.health.isFull(member));
    }

    private static boolean isPeerWithRoom(LeaderContext shard, int node) {
        return node != shard.self() && shard.peers.isAlive(node) && !shard.peers.health.isFull(node);
    }
}
