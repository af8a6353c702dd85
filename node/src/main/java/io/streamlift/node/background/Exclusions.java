package io.streamlift.node.background;

import io.streamlift.node.leader.Leaders;
import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.peer.Sender;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.peer.StreamMessage.ExclusionRequest;
import io.streamlift.node.peer.StreamMessage.ExclusionVote;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.Exclusion;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.stream.StreamName;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * P5: how a stream goes on after the operator's vouch. A vouch proves no replica, since the member that it would stand in for may return
 * with another history. It lets the registry exclude the absent members in a new epoch, so that their copies can neither vote nor follow.
 *
 * <pre>
 *   ask all who stay, which binds nobody -> a majority of the quorum is sound -> all promise the epoch's final ballot -> the registry excludes
 *     -> all who stay elect a leader -> its mark is committed -> the registry is told
 * </pre>
 *
 * A member is sound if it needs no absent one, or has been vouched for. The registry keeps the rank of the best log that stays, by which
 * {@link ReplicaGc} tells whether an excluded copy must be saved. An attempt that breaks off leaves the stream closed, and the next epoch
 * opens it as after any change that is in doubt. Modelled in testing/spec/model/exclusion.pml.
 */
public final class Exclusions {
    /** An attempt keeps another from beginning for this long, unless the epoch changes. */
    private static final long ATTEMPT_MILLIS = 500;

    private static final int MAX_ATTEMPTS = 4_096;

    /** Only in a quorum of this size can a majority lack an event. */
    private static final int BARE_MAJORITY_OF_FIVE = 3;

    /** Long enough for a peer that has answered on another loop to answer this one's pings. */
    private static final long PRESENT_MILLIS = 2_000;

    private record CastVote(DiskWatermark disk, ExclusionVote vote) {}

    private static final class Attempt {
        final int epoch;
        final NodeList staying;
        final Map<Integer, CastVote> votes = new TreeMap<>();
        boolean binding;
        boolean proposed;

        Attempt(int epoch, NodeList staying) {
            this.epoch = epoch;
            this.staying = staying;
        }
    }

    private final BackgroundContext shard;
    private final Leaders leaders;
    private final Map<StreamName, Attempt> attempts = new HashMap<>();
    private final Map<Integer, Long> comparedMillis = new HashMap<>();

    public Exclusions(BackgroundContext shard, Leaders leaders) {
        this.shard = shard;
        this.leaders = leaders;
    }

    /** The peer has answered a comparison. The doubts that this raises must not get it excluded just as it returns. */
    public void heardFrom(int peer) {
        comparedMillis.put(peer, shard.nowMillis());
    }

    private boolean isPresent(int node) {
        Long heardMillis = comparedMillis.get(node);
        return shard.peers.isAlive(node) || (heardMillis != null && shard.nowMillis() - heardMillis < PRESENT_MILLIS);
    }

    /** Begins an attempt if this node has been vouched for, and its replica needs a member that is absent. */
    public void consider(Replica replica) {
        if (shard.membership.mayExclude()
                && !shard.membership.requiredPeers(replica.state()).all(this::isPresent)) {
            begin(replica);
        }
    }

    /** Begins an attempt, if the stream has a majority without the members that this node cannot reach. */
    public void begin(Replica replica) {
        StreamRecord record = replica.record();
        NodeList staying = record.quorum().filter(this::isPresent);
        Attempt last = attempts.get(replica.stream());
        if ((last == null ? attempts.size() >= MAX_ATTEMPTS : last.epoch == record.epoch())
                || record.factor() == 1
                || !staying.contains(shard.self())
                || !record.quorum().majority(staying::contains)
                || shard.membership.view().needsRecovery(record)
                || shard.registryClient.isOutOfTouch()
                || shard.registryClient.isOverloaded()) {
            return;
        }
        Attempt attempt = new Attempt(record.epoch(), staying);
        StreamName stream = replica.stream();
        attempts.put(stream, attempt);
        shard.host.schedule(ATTEMPT_MILLIS, () -> attempts.remove(stream, attempt));
        if (record.isMoving()) {
            shard.registryClient.change(new RecordChange.Abort(stream, record.epoch()), after -> goOn(stream, after));
        } else if (staying.size() < record.factor()) {
            ask(replica, attempt);
        }
    }

    private void ask(Replica replica, Attempt attempt) {
        var request = new ExclusionRequest(attempt.staying, attempt.binding);
        attempt.staying.stream()
                .filter(node -> node != shard.self())
                .forEach(node -> shard.send(node, replica, request));
        answer(replica, shard.self(), request);
    }

    /** Takes a request that was sent in the replica's epoch. A member that can still reach an absent one does not answer. */
    public void answer(Replica replica, int from, ExclusionRequest request) {
        StreamRecord record = replica.record();
        NodeList staying = request.staying();
        NodeList absent = record.quorum().filter(node -> !staying.contains(node));
        if (absent.count(this::isPresent) > 0) {
            return;
        }
        boolean sound = shard.membership.mayExclude()
                || shard.membership.requiredPeers(replica.state()).count(absent::contains) == 0;
        if (request.binding()) {
            shard.membership.noteExcluded(absent);
            shard.replicas.promise(replica, Ballot.finalOf(record.epoch()));
            // A majority of those that stay could lack an event that only one of them shares with the absent.
            if (staying.size() > 2) {
                shard.replicas.waitFor(replica, staying);
            }
            shard.proposals.announce(replica);
        }
        var vote = new ExclusionVote(
                request, sound, replica.log().last(), replica.log().committed());
        shard.replicas.afterDurable(replica, () -> {
            if (from == shard.self()) {
                var disk = new DiskWatermark(from, shard.membership.boot(), shard.journal.durablePosition());
                shard.cache.with(replica.stream(), loaded -> count(loaded, record.epoch(), new CastVote(disk, vote)));
            } else {
                shard.peers.send(from, new StreamMessage(replica.stream(), record, vote));
            }
        });
    }

    public void voted(Replica replica, int epoch, Sender voter, ExclusionVote vote) {
        count(
                replica,
                epoch,
                new CastVote(new DiskWatermark(voter.node(), voter.boot(), voter.journalPosition()), vote));
    }

    private void count(Replica replica, int epoch, CastVote cast) {
        Attempt attempt = attempts.get(replica.stream());
        if (attempt == null
                || attempt.proposed
                || attempt.epoch != epoch
                || replica.record().epoch() != epoch
                || !cast.vote().request().equals(new ExclusionRequest(attempt.staying, attempt.binding))) {
            return;
        }
        attempt.votes.put(cast.disk().node(), cast);
        long sound = attempt.votes.values().stream()
                .filter(each -> each.vote().sound())
                .count();
        if (attempt.votes.size() < attempt.staying.size()
                || 2 * sound <= replica.record().factor()) {
            return;
        }
        if (attempt.binding) {
            propose(replica.stream(), attempt);
        } else {
            attempt.binding = true;
            attempt.votes.clear();
            ask(replica, attempt);
        }
    }

    private void propose(StreamName stream, Attempt attempt) {
        attempt.proposed = true;
        ExclusionVote best = attempt.votes.values().stream()
                .map(CastVote::vote)
                .max(Comparator.comparing(ExclusionVote::last).thenComparing(ExclusionVote::committed))
                .orElseThrow();
        List<DiskWatermark> disks =
                attempt.votes.values().stream().map(CastVote::disk).toList();
        var exclusion = new Exclusion(attempt.epoch + 1, rankOf(best.last()), rankOf(best.committed()));
        shard.stats.count(Stat.EXCLUSIONS_PROPOSED);
        shard.registryClient.change(
                new RecordChange.Exclude(stream, disks, best.last().ballot().epoch(), exclusion),
                after -> goOn(stream, after));
    }

    /** Has the new epoch given its first leader at once, which needs every member. */
    private void goOn(StreamName stream, @Nullable StreamRecord record) {
        if (record != null) {
            shard.cache.with(stream, replica -> {
                shard.replicas.learn(replica, record);
                leaders.attend(replica, false);
            });
        }
    }

    /**
     * Tells the registry if the mark of the present epoch is committed, and otherwise has the stream led. The registry asks again until it
     * has been told, since only then does it count on a majority of the members that stayed.
     */
    public void reportMark(Replica replica, Runnable done) {
        int epoch = replica.record().epoch();
        if (shard.membership.hasFifthVersion()
                && replica.state().certainlyCommitted().ballot().epoch() == epoch) {
            shard.registryClient.changeInBatch(
                    new RecordChange.MarkCommitted(replica.stream(), epoch), _ -> done.run());
        } else {
            leaders.attend(replica, false);
            done.run();
        }
    }

    /** Tells the registry if the replica waits for an absent member that stayed in an exclusion, and may alone have an event. */
    public void reportWait(ReplicaState state) {
        StreamRecord record = state.record();
        if (shard.membership.hasFifthVersion()
                && state.waitsFor().contains(shard.self())
                && record.factor() == BARE_MAJORITY_OF_FIVE
                && !record.quorum().all(shard.peers::isAlive)
                && !shard.registryClient.isOverloaded()
                && !shard.registryClient.isOutOfTouch()) {
            shard.registryClient.changeInBatch(new RecordChange.AwaitsMark(state.stream(), record.epoch()), _ -> {});
        }
    }

    private static Rank rankOf(Point point) {
        return Rank.of(point.rank());
    }
}
