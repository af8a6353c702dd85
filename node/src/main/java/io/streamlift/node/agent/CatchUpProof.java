package io.streamlift.node.agent;

import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.Summary;
import io.streamlift.node.loop.Countdown;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.rejoin.Comparison;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shard;
import io.streamlift.node.shard.Shards;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.Readiness;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.SealedState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * P11: gathers the evidence that this node has every erasure, truncation and deletion that was answered before now.
 *
 * <p>A majority of the stream's quorum had each of them. So the node compares its replicas with the other members', and catches up wherever
 * one is ahead, until the members that it has not heard are no majority of any of its quorums. That needs no word from a stream's leader. A
 * member counts only if the registry calls it proven both before and after, since an old disk may have forgotten.
 *
 * <p>A quorum changes only through a joint ballot, which one of those members then shows, or through a recovery. The registry is asked for the
 * record of such a stream, and it counts the copies that later records have left out.
 */
final class CatchUpProof {
    private static final long ASK_AGAIN_MILLIS = 1_000;

    private final Shards shards;
    private final ShardContext home;
    private final IntSupplier numbers;

    // Only the first loop uses these.
    private final Set<NodeList> quorums = new LinkedHashSet<>();
    private final Map<Integer, Comparison> comparisons = new LinkedHashMap<>();
    private final Set<Integer> compared = new HashSet<>();
    private long progressedMillis;

    /** Any shard may read it. */
    private volatile boolean ended;

    /** {@code numbers} gives each comparison one of its own, so that no answer from before it began is taken. */
    CatchUpProof(Shards shards, IntSupplier numbers) {
        this.shards = shards;
        this.home = shards.home();
        this.numbers = numbers;
        progressedMillis = home.nowMillis();
    }

    /** Notes the quorums of some of the node's own replicas. It must be given all, sealed since it was made, before anything else is asked of it. */
    void include(List<SealedState> page, Runnable done) {
        progressedMillis = home.nowMillis();
        List<StreamName> changing = new ArrayList<>();
        for (SealedState sealed : page) {
            ReplicaState state = ReplicaState.of(sealed.stream(), sealed.state());
            NodeList quorum = state.record().quorum();
            if (state.copyBytes() == 0 || state.hasLeft()) {
                continue;
            }
            if (state.isUnsettledBesidesLag()
                    || state.promised().joint()
                    || quorum.count(home.membership.view()::isRetired) > 0) {
                changing.add(state.stream());
            } else {
                quorums.add(quorum);
            }
        }
        shards.share(
                changing,
                stream -> stream,
                (shard, share, shared) -> {
                    Runnable one = Countdown.of(share.size(), shared);
                    share.forEach(stream -> learnPresentRecord(shard.context(), stream, one));
                },
                done);
    }

    /** Whether it has been given up, or has come no further for so long that it has given up itself. It then proves nothing. */
    boolean hasEnded() {
        return ended;
    }

    void take(int peer, PeerMessage.Compared answer) {
        Comparison comparison = comparisons.get(peer);
        if (comparison != null && comparison.take(peer, answer)) {
            progressedMillis = home.nowMillis();
        }
    }

    void tick() {
        if (home.nowMillis() - progressedMillis > Wiper.PATIENCE_MILLIS) {
            end();
        }
        comparisons.values().forEach(comparison -> comparison.tick(_ -> false));
    }

    /** The peers whose comparisons have ended. */
    Set<Integer> compared() {
        return Set.copyOf(compared);
    }

    /**
     * Says what evidence is missing, or null if none is, and begins the comparisons that may bring it.
     *
     * @param comparedBefore what {@link #compared} gave before the status was asked for
     */
    @Nullable
    String missing(ClusterStatus status, Set<Integer> comparedBefore) {
        IntPredicate proven = node -> {
            ClusterStatus.NodeStatus listed = statusOf(status, node);
            return listed != null && listed.info().state() != NodeInfo.State.RETIRED && listed.proven();
        };
        comparisons.keySet().removeIf(peer -> !proven.test(peer));
        compared.retainAll(comparisons.keySet());
        IntPredicate unheard =
                node -> node != home.self() && !(comparedBefore.contains(node) && compared.contains(node));
        NodeList awaited = quorums.stream()
                .filter(quorum -> quorum.majority(unheard))
                .reduce(NodeList.EMPTY, NodeList::union)
                .filter(unheard);
        awaited.filter(proven).stream().forEach(peer -> comparisons.computeIfAbsent(peer, this::compareWith));
        tick();

        ClusterStatus.NodeStatus own = statusOf(status, home.self());
        if (own == null
                || own.info().state() != NodeInfo.State.UP
                || (own.readiness() != Readiness.READY && own.readiness() != Readiness.BACKLOGGED)) {
            return "it may have missed changes, since it is not ready; see `streamlift node list`";
        }
        if (own.toDrop() > 0) {
            return "it has yet to drop " + own.toDrop() + " copies of streams that have moved";
        }
        if (quorums.stream().anyMatch(status::needsRecovery)) {
            return "it holds a copy of a lost stream";
        }
        if (!awaited.isEmpty()) {
            return "it has yet to catch up with enough of " + home.membership.names(awaited);
        }
        return ended ? "it has waited too long to hear whether it has missed changes" : null;
    }

    /** Gives up what is still under way. */
    void end() {
        ended = true;
    }

    private Comparison compareWith(int peer) {
        return new Comparison(shards, NodeList.of(peer), numbers.getAsInt(), new Comparison.Listener() {
            @Override
            public void differ(Shard shard, List<Summary> theirs, Set<StreamName> unsure, Runnable done) {
                Runnable one = Countdown.of(theirs.size(), done);
                theirs.forEach(other -> catchUpWith(shard, other, one));
            }

            @Override
            public void finished(int peer) {
                // One that was dropped may end beside its successor.
                Comparison present = comparisons.get(peer);
                if (present != null && !present.isPending(peer)) {
                    compared.add(peer);
                }
            }
        });
    }

    private void catchUpWith(Shard shard, Summary other, Runnable done) {
        ShardContext context = shard.context();
        Runnable catchUp = () ->
                shard.antiEntropy().catchUpWith(other, () -> ended, () -> noteQuorum(context, other.stream(), done));
        if (other.promised().joint()) {
            learnPresentRecord(context, other.stream(), catchUp);
        } else {
            catchUp.run();
        }
    }

    private void learnPresentRecord(ShardContext shard, StreamName stream, Runnable done) {
        shard.registryClient.lookUpFresh(stream, shard.registryClient.unlessDisplaced(record -> {
            if (record != null || ended) {
                shard.replicas.learn(stream, record);
                noteQuorum(shard, stream, done);
            } else {
                shard.host.schedule(ASK_AGAIN_MILLIS, () -> learnPresentRecord(shard, stream, done));
            }
        }));
    }

    /** The first loop has the quorum before it hears that the work is done. */
    private void noteQuorum(ShardContext shard, StreamName stream, Runnable done) {
        shard.cache.with(stream, replica -> {
            NodeList quorum = replica.record().quorum();
            home.host.execute(() -> {
                progressedMillis = home.nowMillis();
                if (quorum.contains(home.self())) {
                    quorums.add(quorum);
                }
            });
            done.run();
        });
    }

    private static ClusterStatus.@Nullable NodeStatus statusOf(ClusterStatus status, int node) {
        return node <= status.nodes().size() ? status.nodes().get(node - 1) : null;
    }
}
