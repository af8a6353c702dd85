package io.streamlift.node.leader;

import io.streamlift.node.ballot.Term;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.RecordChange;
import org.jspecify.annotations.Nullable;

/**
 * The leader's part in "sync, then promote", for one plan. It lasts until the record changes.
 *
 * <pre>
 *   WITNESSING  the registry learns that this disk has the plan, so that no rollback can forget it unnoticed
 *   SYNCING     the sync nodes are sent history, then the live tail
 *   JOINT       a joint ballot is won, its mark committed, and every member of next catches up with it
 *   PROMOTING   the registry is asked to install next
 *   ABORTING    from any phase: it is asked to keep the old quorum instead
 * </pre>
 *
 * Only a new epoch ends a joint ballot. If the registry does not answer it is asked again, and the stream goes on
 * under both quorums meanwhile.
 */
final class Move {
    /** A client has waited this long under a joint ballot: abort, well inside the two seconds of P4. */
    private static final long CLIENT_STALL_MILLIS = 600;

    /** The same, when nobody is waiting. */
    private static final long JOINT_STALL_MILLIS = 5_000;

    private static final long SYNC_STALL_MILLIS = 10_000;
    private static final long HOLD_AFTER_MILLIS = 100;
    private static final long HOLD_UNTIL_MILLIS = 250;
    private static final long RETRY_MILLIS = 100;

    private enum Phase {
        WITNESSING,
        SYNCING,
        JOINT,
        PROMOTING,
        ABORTING
    }

    private final ShardContext shard;
    private final Replica replica;
    private final StreamRecord plan;
    private final Runnable changed;

    /**
     * A lone owner's plan from an earlier boot. Its disk may have forgotten events that the sync nodes took as
     * committed, with nobody to outvote it, so it aborts; the next plan makes them start afresh.
     */
    private final boolean inherited;

    private Phase phase = Phase.WITNESSING;
    private boolean asking;
    private long askAgainMillis = Long.MIN_VALUE;
    private long jointSinceMillis;
    private @Nullable Term syncingIn;
    private @Nullable RecordChange verdict;

    /** {@code changed} is run when an answer from the registry lets the move go on. */
    Move(ShardContext shard, Replica replica, Runnable changed) {
        this.shard = shard;
        this.replica = replica;
        this.plan = replica.record();
        this.changed = changed;
        inherited = plan.factor() == 1 && !replica.isRecordFresh();
    }

    /**
     * Whether the leader may take a ballot of that kind now. If not, the registry has been asked for what is missing.
     */
    boolean permits(boolean joint) {
        // An unproven replica may have forgotten a joint ballot, so it must not take a plain one.
        if (inherited || (!joint && !shard.membership.needs(replica.state()).isEmpty())) {
            abort();
            return false;
        }
        ask();
        if (joint && phase == Phase.SYNCING) {
            phase = Phase.JOINT;
            jointSinceMillis = shard.nowMillis();
            shard.stats.count(Stat.MOVES_JOINT);
        }
        return !joint || phase == Phase.JOINT || phase == Phase.PROMOTING;
    }

    /** Takes the next step that the term allows, and says whether that is to go joint. */
    boolean advance(Term term) {
        if (inherited) {
            abort();
        }
        if (phase == Phase.SYNCING) {
            if (!term.equals(syncingIn)) {
                syncingIn = term;
                term.addSyncNodes(isRepair());
            }
            // The lag only decides when to try. Safety comes from the joint ballot.
            return plan.next().all(node -> term.isSynced(node) && shard.peers.isAlive(node));
        }
        if (phase == Phase.JOINT && term.isMarkHeld() && plan.next().all(term::isCaughtUp) && canStandAlone(term)) {
            term.holdCommits(false);
            decide(Phase.PROMOTING, new RecordChange.Promote(replica.stream(), plan.epoch(), term.witnesses()));
        }
        ask();
        return false;
    }

    /**
     * Aborts if the move has stalled.
     *
     * @param clientWaitMillis how long the oldest request has been held up by a joint ballot, or by the lack of one
     */
    void tick(@Nullable Term term, long clientWaitMillis) {
        long jointMillis = phase == Phase.JOINT ? shard.nowMillis() - jointSinceMillis : 0;
        // Nobody waits for a sync node, so a long copy is not thrown away for a broken connection.
        long patienceMillis = phase == Phase.SYNCING && replica.log().memoryStart() > 0 ? SYNC_STALL_MILLIS : 0;
        boolean targetLost = phase != Phase.PROMOTING
                && !plan.next()
                        .all(node -> shard.peers.isAlive(node) || shard.peers.isLatelyLost(node, patienceMillis));
        boolean syncStalled = phase == Phase.SYNCING
                && term != null
                && !plan.next().all(node -> term.stalledMillis(node) < SYNC_STALL_MILLIS);
        if (targetLost || syncStalled || jointMillis > JOINT_STALL_MILLIS || clientWaitMillis > CLIENT_STALL_MILLIS) {
            abort();
        }
        if (term != null) {
            boolean hold = jointMillis >= HOLD_AFTER_MILLIS
                    && jointMillis < HOLD_UNTIL_MILLIS
                    && phase == Phase.JOINT
                    && term.hasCommitted(0);
            shard.stats.add(Stat.MOVES_HELD_COMMITS, hold ? 1 : 0);
            term.holdCommits(hold);
        }
        ask();
    }

    /** Any member of the quorum may do this, elected or not. If a promotion is on its way too, the first one wins. */
    void abort() {
        if (phase != Phase.ABORTING) {
            shard.stats.count(Stat.MOVES_ABORTED);
            asking = false;
            decide(Phase.ABORTING, new RecordChange.Abort(replica.stream(), plan.epoch()));
            ask();
        }
    }

    /** The only member of a quorum has nobody left to vouch for it, so it must be proven while it still has. */
    private boolean canStandAlone(Term term) {
        return plan.next().size() > 1 || term.isProven(plan.next().get(0));
    }

    private void decide(Phase next, RecordChange change) {
        phase = next;
        verdict = change;
    }

    private void ask() {
        RecordChange change = verdict;
        if (asking || (change == null && phase != Phase.WITNESSING) || shard.nowMillis() < askAgainMillis) {
            return;
        }
        asking = true;
        if (change == null) {
            shard.replicas.afterDurable(replica, () -> shard.registrar.witness(this::witnessed));
        } else {
            shard.registrar.change(change, record -> answered(change, record));
        }
    }

    private void witnessed(boolean done) {
        if (phase == Phase.WITNESSING) {
            pause();
            if (done) {
                phase = Phase.SYNCING;
                askAgainMillis = Long.MIN_VALUE;
                changed.run();
            }
        }
    }

    private void answered(RecordChange change, @Nullable StreamRecord record) {
        if (record != null && record.epoch() > plan.epoch()) {
            shard.stats.add(
                    Stat.MOVES_PROMOTED,
                    change instanceof RecordChange.Promote && record.quorum().equals(plan.next()) ? 1 : 0);
            shard.replicas.learn(replica.stream(), record);
        } else if (change.equals(verdict)) {
            pause();
            if (record != null) {
                // The promotion was refused: a node that it relied on has restarted or been retired.
                abort();
            }
        }
    }

    private void pause() {
        asking = false;
        askAgainMillis = shard.nowMillis() + RETRY_MILLIS;
    }

    /** A move away from a member that is down restores safety, and so goes ahead of waves. */
    private boolean isRepair() {
        return !plan.quorum().all(shard.peers::isAlive);
    }
}
