package io.streamlift.node.shard;

import io.streamlift.node.leader.Leaders;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.Summary;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.SealedState;
import java.util.List;

/** Finds, among replicas that nobody is asking for, those that are behind, in doubt or half moved, and sees to them. */
public final class Auditor {
    /** Doubted replicas beyond this many are left for the sweep, which finds them once they are sealed. */
    private static final int MAX_WAITING = 20_000;

    private final ShardContext shard;
    private final Leaders leaders;

    Auditor(ShardContext shard, Leaders leaders) {
        this.shard = shard;
        this.leaders = leaders;
    }

    /**
     * P5 in bulk: holds a peer's summaries against this node's replicas, and doubts each that may have forgotten
     * something. {@code done} runs once the doubts are durable.
     */
    public void compare(List<Summary> theirs, Runnable done) {
        Runnable one = Countdown.of(theirs.size(), () -> shard.journal.afterAllDurable(done));
        for (Summary other : theirs) {
            shard.cache.with(other.stream(), replica -> {
                compare(other, replica);
                one.run();
            });
        }
    }

    private void compare(Summary other, Replica replica) {
        shard.replicas.learn(replica, other.record());
        if (other.castsDoubtOn(replica.state().summary())
                && shard.replicas.doubt(replica)
                && shard.pacer.waitingStarts() < MAX_WAITING) {
            attend(replica.stream(), () -> {});
        }
    }

    /**
     * Sees to replicas that were unsettled when they were sealed.
     *
     * @param evenIfDegraded whether to try for streams that cannot be settled now because a member is down
     */
    public void settle(List<SealedState> states, boolean evenIfDegraded, Runnable done) {
        Runnable one = Countdown.of(states.size(), done);
        for (SealedState sealed : states) {
            StreamRecord record = Summary.of(sealed.stream(), sealed.state()).record();
            if (evenIfDegraded || record.isMoving() || record.quorum().all(shard.peers::isAlive)) {
                shard.cache.with(sealed.stream(), replica -> settle(replica, one));
            } else {
                one.run();
            }
        }
    }

    private void settle(Replica replica, Runnable done) {
        ReplicaState state = replica.state();
        shard.proposals.settle(replica);
        if (!state.waitsFor().isEmpty() && shard.membership.needs(state).isEmpty()) {
            // Everyone it waited for has left the record, or been retired.
            shard.replicas.prove(replica);
        }
        if (state.record().isMoving()) {
            shard.refresh(replica.stream());
        } // A sync node can only wait, and a leader in mid-move is at work already.
        boolean inHand = !state.record().quorum().contains(shard.self())
                || (state.record().isMoving() && Leaders.of(replica) != null);
        if (state.isUnsettled() && !inHand) {
            attend(replica.stream(), done);
        } else {
            done.run();
        }
    }

    /** Restoring a copy goes ahead of waves, but not of clients. */
    private void attend(StreamName stream, Runnable done) {
        shard.pacer.admitStart(
                () -> shard.cache.with(stream, replica -> {
                    if (replica.state().isUnsettled()) {
                        leaders.attend(replica, false);
                    }
                    done.run();
                }),
                true);
    }
}
