package io.streamlift.node.leader;

import io.streamlift.node.call.Call;
import io.streamlift.node.log.Ballot;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replication.LeaderTerm;
import io.streamlift.node.replication.LocalNode;
import io.streamlift.node.replication.ShardNode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides, on demand, who leads each of a shard's streams, and gives time to those leaders that need it. */
public final class Leaders {

    final LeaderContext shard;
    private final TickQueue tickQueue = new TickQueue();
    private final List<Leader> toReview = new ArrayList<>();
    public final RowLeaders rows;
    public final Heirs heirs;
    public final Handovers handovers;
    public final PreVoteResponder preVotes;
    public final Shutdown shutdown;
    private final DemotedRows demotedRows;
    final LocalNode node;
    final LeadershipCheck leadershipCheck;

    public Leaders(LeaderContext shard) {
        this.shard = shard;
        rows = new RowLeaders(shard, this);
        heirs = new Heirs(shard);
        handovers = new Handovers(shard, heirs);
        preVotes = new PreVoteResponder(shard, this);
        shutdown = new Shutdown(shard, this);
        demotedRows = new DemotedRows(shard, this);
        node = new ShardNode(shard.replication);
        leadershipCheck = new LeadershipCheck(shard);
    }

    /** The replica's leader role, if it has one in memory. */
    public static @Nullable Leader of(Replica replica) {
        return replica.role() instanceof Leader leader ? leader : null;
    }

    /** As {@link #of}, but also takes up again a ballot that this node still holds. */
    public @Nullable Leader current(Replica replica) {
        Leader leader = of(replica);
        if (leader == null && LeaderTerm.canResume(shard.replication, replica) && canReachMajority(replica.record())) {
            leader = new Leader(shard, this, replica);
            leader.resume();
        }
        return leader;
    }

    /** For a member of the quorum that does not lead: the last leader it heard of if alive, or else the first live member. */
    public int likelyLeader(Replica replica) {
        NodeList quorum = replica.record().quorum();
        int last = replica.state().promised().node();
        return quorum.contains(last) && shard.peers.isAlive(last) ? last : quorum.first(shard.peers::isAlive);
    }

    /** Whether the stream's last leader is gone, and a majority is here to elect another when one is wanted. */
    public boolean isOrphaned(Replica replica) {
        Ballot last = replica.state().promised();
        return of(replica) == null
                && last.node() != NodeList.NOBODY
                && (!shard.peers.isInBoot(last.node(), last.boot()) || shard.peers.health.isSilent(last.node()))
                && shard.membership.requiredPeers(replica.state()).isEmpty()
                && canReachMajority(replica.record());
    }

    /** Whether the stream has a leader that may commit without a word to that member. */
    public boolean mayGrowUnseenBy(Replica replica, int member) {
        boolean wouldTell = replica.state().promised().node() == shard.self() && shard.peers.takesEvents(member);
        return !wouldTell && !isOrphaned(replica);
    }

    /** Where a client should go: to the likely leader, or if that is not fit, to a member that is. */
    public int leaderForClients(Replica replica) {
        int likely = likelyLeader(replica);
        // The other members of a new stream have yet to hear of it.
        boolean isNew = replica.state().promised().node() == NodeList.NOBODY;
        int standIn = isNew || shard.peers.health.isFit(likely)
                ? NodeList.NOBODY
                : replica.record().quorum().first(shard.peers.health::isFit);
        if (standIn == NodeList.NOBODY && !isNew) {
            standIn = replica.record().quorum().first(node -> shard.peers.health.shouldRelieve(likely, node));
        }
        return standIn == NodeList.NOBODY ? likely : standIn;
    }

    /**
     * Has another member serve a stream whose requests this node, being slow, would refuse. Returns that member, or
     * {@link NodeList#NOBODY}. The member need not have caught up, since its election fetches what it lacks.
     */
    public int passOn(Replica replica) {
        StreamRecord record = replica.record();
        if (!record.quorum().contains(shard.self()) || replica.state().isRecordInDoubt()) {
            return NodeList.NOBODY;
        }
        int likely = leaderForClients(replica);
        int member = Successors.ofBackloggedNode(shard, record, node -> node == likely);
        Leader leader = member == NodeList.NOBODY ? null : current(replica);
        return leader == null
                        || (heirs.isReady(leader, member, Heirs.Need.PRESSING) && handovers.asSlow(leader, member))
                ? member
                : NodeList.NOBODY;
    }

    /** Sets out to lead, asking the quorum first, and serves the call if there is one. */
    public void volunteer(Replica replica, @Nullable Call call) {
        if (call != null
                && call.request() instanceof Request.Append
                && Successors.areNeededForRoom(shard, replica.record())) {
            // A full member would win the election only to pass the stream on.
            call.redirect(replica.record(), Successors.withRoom(shard, replica.record(), _ -> true));
            return;
        }
        int incumbent = heirs.leaderUntilReady(replica);
        if (incumbent != NodeList.NOBODY) {
            if (call != null) {
                call.redirect(replica.record(), incumbent);
            }
            return;
        }
        if (canReachMajority(replica.record())) {
            Leader leader = new Leader(shard, this, replica);
            if (call != null) {
                leader.enqueue(call);
            }
            leader.candidacy().preVote();
            return;
        }
        shard.records.refresh(replica.stream());
        if (call != null) {
            call.redirect(replica.record(), NodeList.NOBODY);
        }
    }

    /** An heir that cannot reach a majority declines, since its ballot would only keep the last leader from resuming. */
    public void handedOver(Replica replica, Ballot ballot) {
        if (replica.record().quorum().contains(shard.self())
                && canReachMajority(replica.record())
                && !replica.state()
                        .promised()
                        .isAbove(ballot.max(Ballot.floorOf(replica.record().epoch())))) {
            Leader leader = of(replica);
            (leader == null ? new Leader(shard, this, replica) : leader)
                    .candidacy()
                    .takeOver(ballot);
        }
    }

    /** A member has promised a higher ballot. Promising it too ends this node's, and shows where to send clients. */
    public void refused(Replica replica, Ballot promised) {
        if (promised.node() == shard.self()) {
            // One of our own, which the disk has forgotten.
            Leader leader = of(replica);
            if (leader != null && promised.isAbove(replica.state().promised())) {
                leader.candidacy().takeOver(promised);
            }
        } else if (replica.record().lists(shard.self())) {
            shard.replicas.promise(replica, promised);
        }
    }

    /**
     * Gets done what an unsettled replica is owed, by leading if nobody else is likely to.
     *
     * @param asked whether another member has asked for this, and so must not be asked in turn
     */
    public void attend(Replica replica, boolean asked) {
        if (!replica.record().quorum().contains(shard.self())) {
            return;
        }
        Leader leader = current(replica);
        if (leader != null) {
            if (asked) {
                leader.confirm();
            } else {
                leader.attend();
            }
        } else if (asked || likelyLeader(replica) == shard.self()) {
            volunteer(replica, null);
        } else {
            shard.send(likelyLeader(replica), replica, new StreamMessage.Nudge());
        }
    }

    public void nudged(Replica replica, int asker) {
        // P10: the asker may owe a notice although this node does not, and only a confirmation ends that.
        shard.feedOutbox.offer(replica.stream());
        attend(replica, true);
        Leader leader = of(replica);
        if (leader != null
                && replica.record().isMoving()
                && replica.record().quorum().contains(asker)) {
            leader.planner = asker;
        }
    }

    /** See {@link ActiveStreams}. */
    public void surveyActive(long stepGapMillis, Consumer<List<List<StreamName>>> byHeat) {
        new ActiveStreams(shard, stepGapMillis, byHeat).step();
    }

    public void tick() {
        heirs.tick();
        handovers.tick();
        demotedRows.tick();
        preVotes.tick();
        rows.tick();
        long now = shard.nowMillis();
        if (shard.peers.health.hasJustMissedAPeer()) {
            // Those that this has cut off must send their clients away.
            tickQueue.makeAllDue(now);
        }
        for (Leader leader = tickQueue.nextDue(now); leader != null; leader = tickQueue.nextDue(now)) {
            if (leader.isOver() || !leader.tick()) {
                leader.onAgenda.unlist();
                review(leader);
            }
        }
        leadershipCheck.tick();
    }

    void keepTicking(Leader leader) {
        if (!leader.onAgenda.isListed()) {
            tickQueue.add(leader.onAgenda, shard.nowMillis());
            // However long it had nothing to do, it was not stuck.
            leader.noteHeadway();
        }
    }

    /** Retires the leader if it is idle when the turn ends, by when nobody is in the middle of using it. */
    void review(Leader leader) {
        if (!leader.reviewed) {
            leader.reviewed = true;
            if (toReview.isEmpty()) {
                shard.turn.defer(this::retireIdle);
            }
            toReview.add(leader);
        }
    }

    private void retireIdle() {
        for (Leader leader : toReview) {
            leader.reviewed = false;
            leader.retireIfIdle();
        }
        toReview.clear();
    }

    boolean canReachMajority(StreamRecord record) {
        return record.quorum().majority(shard.peers::isAlive)
                && !shard.membership.awaitsTestimony(record)
                && (record.factor() == 1 || !shard.journal.isStalled());
    }
}
