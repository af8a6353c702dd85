package io.streamlift.node.move;

import io.streamlift.node.log.Point;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replication.LeaderTerm;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.RecordChange;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The leader's part in "sync, then promote", for one plan. It lasts until the record changes.
 *
 * <pre>
 *   WITNESSING  the registry learns that this disk has the plan, so that no rollback can forget it unnoticed
 *   SYNCING     the sync nodes are sent history, then the live tail; a copy that is to stand alone is verified
 *   JOINT       a joint ballot is won, its mark committed, and every member of next holds it
 *   PROMOTING   the registry is asked to install next
 *   ABORTING    from any phase: it is asked to keep the old quorum instead
 * </pre>
 *
 * Only a new epoch ends a joint ballot. If the registry does not answer it is asked again, and the stream goes on
 * under both quorums meanwhile.
 *
 * <p>Most streams are so short that the whole log costs no more than the mark. A lone owner skips their syncing, and
 * sends the two together.
 *
 * <p>{@link MoveTiming} says how long each step may take.
 */
public final class Move {
    private static final int SHORT_BYTES = 16 << 10;

    /** The same under a cap. Such a log is sent without waiting for the cap, so it must be small beside what its start is charged. */
    private static final int CAPPED_SHORT_BYTES = 1 << 10;

    private static final String RESTARTED = "its only node restarted";

    private enum Phase {
        WITNESSING(Stat.MOVE_WITNESSING_MILLIS),
        SYNCING(Stat.MOVE_SYNCING_MILLIS),
        JOINT(Stat.MOVE_JOINT_MILLIS),
        PROMOTING(Stat.MOVE_DECIDING_MILLIS),
        ABORTING(Stat.MOVE_DECIDING_MILLIS);

        final Stat timeSpent;

        Phase(Stat timeSpent) {
            this.timeSpent = timeSpent;
        }
    }

    private final MoveContext shard;
    private final Replica replica;
    private final StreamRecord plan;
    private final Runnable changed;
    private final long beganMillis;
    private final long beganPosition;
    private final long shelterMillis;

    /**
     * A lone owner's plan from an earlier boot. Its disk may have forgotten events that the sync nodes took as
     * committed, with nobody to outvote it. So it takes back what they hold, and aborts; the next plan makes them start afresh.
     */
    private final boolean inherited;

    private final LiveConditions conditions;
    private final MoveTiming timing;
    private final Probation probation;
    private @Nullable SyncNodeSurvey survey;

    private final Map<Integer, CatchUpMonitor> chases = new HashMap<>();

    private Phase phase = Phase.WITNESSING;
    private long phaseSinceMillis;

    /** A move that only drops copies, or that ends with a single one, must not rely on one with damage that nobody has met. */
    private boolean needsVerifying;

    private boolean unsynced;
    private boolean asking;
    private long jointSincePosition;
    private @Nullable LeaderTerm syncingIn;
    private @Nullable RecordChange verdict;

    /** {@code changed} is run when an answer from the registry lets the move go on. */
    public Move(MoveContext shard, Replica replica, Runnable changed) {
        this.shard = shard;
        this.replica = replica;
        this.plan = replica.record();
        this.changed = changed;
        conditions = new LiveConditions(shard, replica);
        timing = new MoveTiming(plan.quorum(), plan.next(), conditions);
        probation = new Probation(shard);
        beganMillis = shard.nowMillis();
        phaseSinceMillis = beganMillis;
        beganPosition = replica.log().last().position();
        shelterMillis = shard.setbacks.shelterMillis(replica.stream());
        inherited = plan.factor() == 1 && !replica.isRecordFresh();
        needsVerifying = plan.next().all(plan.quorum()::contains)
                ? plan.next().size() < plan.factor()
                : plan.next().size() == 1;
    }

    /** Enters the phase for a ballot of that kind, and says if it may be taken now. If not, the registry is being asked. */
    public boolean prepareFor(boolean joint, boolean alreadyJoint) {
        // An unproven replica may have forgotten a joint ballot, so it must not take a plain one.
        if (inherited
                || (!joint && !shard.membership.requiredPeers(replica.state()).isEmpty())) {
            abort(inherited ? RESTARTED : "its leader has crashed, and is yet to be vouched for");
            return false;
        }
        // Nothing else can serve under a plan that has gone joint, and its first joint ballot had the plan witnessed.
        if (alreadyJoint && phase == Phase.WITNESSING) {
            enter(Phase.SYNCING);
        }
        ask();
        if (joint && phase == Phase.SYNCING) {
            enter(Phase.JOINT);
            timing.wentJoint();
            jointSincePosition = replica.log().last().position();
            shard.stats.count(Stat.MOVES_JOINT);
        }
        return !joint || alreadyJoint || phase == Phase.JOINT || phase == Phase.PROMOTING;
    }

    /** Takes the next step that the term allows, and says whether that is to go joint. */
    public boolean advance(LeaderTerm term) {
        if (inherited) {
            abort(RESTARTED);
        }
        if (phase == Phase.SYNCING && syncingIn == null && isShort()) {
            unsynced = true;
            return true;
        }
        if (unsynced && term.ballot().joint()) {
            unsynced = false;
            shard.stats.count(Stat.MOVES_UNSYNCED);
            term.sendWholeLog();
        }
        if (phase == Phase.SYNCING) {
            if (!term.equals(syncingIn)) {
                syncingIn = term;
                term.addSyncNodes(isCopyUrgent());
                plan.next().stream()
                        .forEach(node -> chases.put(
                                node, new CatchUpMonitor(replica.log().last().position())));
            }
            askToVerify(term);
            // The lag only decides when to try. Safety comes from the joint ballot.
            return !needsVerifying && isSteady(term);
        }
        if (phase == Phase.JOINT && timing.hasKeptClientTooLong()) {
            abortSlowJoint(term);
        }
        if (phase == Phase.JOINT && isReadyToPromote(term) && !isOnProbation()) {
            decide(
                    Phase.PROMOTING,
                    new RecordChange.Promote(
                            replica.stream(), plan.epoch(), term.members().witnesses()));
        }
        ask();
        return false;
    }

    /**
     * Aborts if the move has stalled.
     *
     * @param clientWaitMillis how long the oldest request has been held up by a joint ballot, or by the lack of one
     */
    public void tick(@Nullable LeaderTerm term, long clientWaitMillis) {
        long jointMillis = phase == Phase.JOINT ? timing.jointMillis() : 0;
        if (phase == Phase.SYNCING && term != null) {
            // A member may die after the move has begun.
            term.setSyncUrgent(isCopyUrgent());
            askToVerify(term);
            dismiss(
                    node -> timing.hasStalled(node, term.members().stalledMillis(node)),
                    " took nothing for a long time");
            dismissIfFull(term);
            dismiss(node -> isFallingBehind(node, term), " could not keep up with its appends");
            if (conditions.isLong() && isSteady(term)) {
                shard.turn.defer(changed);
            }
        }
        // Perhaps no peer can mend it. The move would then never end, and a sync node that crashed meanwhile would
        // never be proven.
        // One that does hold the damaged part has been asked for it, and keeps its copy until this one is whole.
        if (phase == Phase.SYNCING
                && term != null
                && isFromLoneOwner()
                && term.members().isHeldUpByDamage()) {
            abort("part of its history is damaged, and it has no other copy");
        }
        // A promotion is asked for again and again while the registry is away, and must not land on nodes that have
        // died since.
        if (phase == Phase.PROMOTING
                ? !plan.next().majority(this::isWithinReach)
                : !plan.next().all(this::isWithinReach)) {
            abort(shard.membership.names(plan.next().filter(node -> !isWithinReach(node))) + " did not answer");
        }
        if (phase == Phase.JOINT && isOnProbation()) {
            dismiss(probation::hasFailed, " is slow");
            // No answer may come to end the probation.
            shard.turn.defer(changed);
        }
        timing.clientHasWaited(phase == Phase.JOINT ? clientWaitMillis : 0);
        if (timing.isTakingTooLong(jointMillis, clientWaitMillis)) {
            abortSlowJoint(term);
        }
        ask();
    }

    private void abortSlowJoint(@Nullable LeaderTerm term) {
        if (phase == Phase.JOINT && timing.blamesTargets()) {
            dismiss(
                    node -> !plan.quorum().contains(node)
                            && (term == null || !term.members().isCaughtUp(node)),
                    " held up the joint ballot");
        }
        abort("the joint ballot took too long");
    }

    /**
     * Says whether a change of retention may end this move now, and if so takes it that one will. Each move that is ended so
     * shelters the next for longer, so that neither a move nor a change waits for ever.
     */
    public boolean giveWayToRetention() {
        long ranMillis = shard.nowMillis() - beganMillis;
        if (ranMillis < shelterMillis && phase != Phase.ABORTING) {
            return false;
        }
        shard.setbacks.noteRetentionChange(replica.stream(), plan.epoch(), ranMillis);
        return true;
    }

    public boolean isFromLoneOwner() {
        return plan.factor() == 1;
    }

    private boolean isReadyToPromote(LeaderTerm term) {
        return term.isMarkHeld() && plan.next().all(term.members()::isCaughtUp) && canStandAlone(term);
    }

    /** Only appends show how a disk goes on. A repair does not wait, and a long copy is worth more than the choice. */
    private boolean isOnProbation() {
        return replica.log().last().position() > jointSincePosition
                && probation.isPending(timing.jointMillis())
                && !timing.hasNoBetterTargets()
                && !isRepair()
                && !conditions.isLong();
    }

    private boolean isSteady(LeaderTerm term) {
        boolean synced = plan.next().all(node -> term.members().isSynced(node) && shard.peers.answersInTime(node));
        return timing.isSteady(synced, synced && isRepair());
    }

    /** After a setback the sync nodes must show that they work before appends depend on them. */
    private boolean isShort() {
        return isFromLoneOwner()
                && replica.state().copyBytes()
                        < (shard.pacer.caps.binds(replica.moveJob()) ? CAPPED_SHORT_BYTES : SHORT_BYTES)
                && shard.setbacks.count(replica.stream()) == 0
                && plan.next().all(shard.peers::answersInTime);
    }

    public void verified(int node, boolean intact) {
        if (phase == Phase.SYNCING && node == plan.next().get(0)) {
            if (intact) {
                needsVerifying = false;
            } else {
                abort("the history on " + shard.membership.names(NodeList.of(node)) + " is damaged");
            }
            changed.run();
        }
    }

    /** A sync node is asked once it has the history. */
    private void askToVerify(LeaderTerm term) {
        int holder = plan.next().get(0);
        if (needsVerifying
                && timing.mayAskToVerify()
                && (plan.quorum().contains(holder) || term.members().isSynced(holder))) {
            timing.askedToVerify();
            if (holder == shard.self()) {
                shard.history.verify(replica, holder, intact -> verified(holder, intact));
            } else {
                shard.send(holder, replica, new StreamMessage.Verify());
            }
        }
    }

    public void surveyed(int node, Point last) {
        if (survey != null) {
            survey.heard(node, last);
            ask();
        }
    }

    public void fetched(int node, StreamMessage.Fetched answer) {
        if (survey != null) {
            survey.fetched(node, answer);
            ask();
        }
    }

    /** Is told of a member's answer before the term is. */
    public void acked(int node, LeaderTerm term) {
        if (phase == Phase.JOINT && !plan.quorum().contains(node)) {
            probation.answered(node, term.members().stalledMillis(node));
        }
    }

    /** Any member of the quorum may do this, elected or not. If a promotion is on its way too, the first one wins. */
    public void abort(String reason) {
        if (phase != Phase.ABORTING) {
            shard.setbacks.note(
                    replica.stream(), plan.epoch(), reason, phase == Phase.JOINT ? timing.stallMillis() : 0);
            shard.stats.count(Stat.MOVES_ABORTED);
            asking = false;
            decide(Phase.ABORTING, new RecordChange.Abort(replica.stream(), plan.epoch()));
            ask();
        }
    }

    /** If any member of next is at fault, aborts, and has later plans pass it over. */
    private void dismiss(IntPredicate atFault, String fault) {
        if (plan.next().count(atFault) > 0) {
            NodeList culprits = plan.next().filter(atFault);
            shard.setbacks.avoid(culprits);
            abort(shard.membership.names(culprits) + fault);
        }
    }

    /** A promotion needs every member of next, also those that it keeps. */
    private void dismissIfFull(LeaderTerm term) {
        if (timing.isFullForTooLong(plan.next().count(term.members()::isLeftBehind) > 0)) {
            dismiss(term.members()::isLeftBehind, " ran out of room");
        }
    }

    private boolean isFallingBehind(int node, LeaderTerm term) {
        CatchUpMonitor catchUpMonitor = chases.get(node);
        return catchUpMonitor != null
                && catchUpMonitor.isHopeless(
                        term.members(), node, replica.log().last().position(), shard.nowMillis());
    }

    private boolean isWithinReach(int node) {
        long patienceMillis =
                MoveTiming.absenceMillis(phase == Phase.SYNCING && replica.log().memoryStart() > 0);
        return shard.peers.isAlive(node) || shard.peers.isLatelyLost(node, patienceMillis);
    }

    /** The only member of a quorum has nobody left to vouch for it, so it must be proven while it still has. */
    private boolean canStandAlone(LeaderTerm term) {
        return plan.next().size() > 1 || term.members().isProven(plan.next().get(0));
    }

    private void decide(Phase next, RecordChange change) {
        enter(next);
        verdict = change;
    }

    private void enter(Phase next) {
        countTimeInPhase();
        phase = next;
    }

    private void countTimeInPhase() {
        shard.stats.add(phase.timeSpent, shard.nowMillis() - phaseSinceMillis);
        phaseSinceMillis = shard.nowMillis();
    }

    private void ask() {
        RecordChange change = verdict;
        if (asking || (change == null && phase != Phase.WITNESSING) || !timing.mayAskRegistry()) {
            return;
        }
        if (change != null && survey == null && shard.soleMember.mustAskSyncNodes(replica)) {
            survey = new SyncNodeSurvey(shard, replica);
        }
        if (survey != null && !survey.advance()) {
            return;
        }
        asking = true;
        if (change == null) {
            shard.replicas.afterDurable(replica, this::askToWitness);
        } else if (inherited) {
            // The abort witnesses the disk, which must have what was taken back by then.
            RecordChange abort = survey != null && shard.membership.mayExclude() ? survey.exclusion() : change;
            shard.replicas.afterDurable(
                    replica, () -> shard.registryClient.change(abort, record -> answered(change, record)));
        } else if (phase == Phase.PROMOTING && mayWaitForBatch()) {
            shard.registryClient.changeInBatch(change, record -> answered(change, record));
        } else {
            shard.registryClient.change(change, record -> answered(change, record));
        }
    }

    private void askToWitness() {
        if (mayWaitForBatch()) {
            shard.registryClient.witnessInBatch(this::witnessed);
        } else {
            shard.registryClient.witness(this::witnessed);
        }
    }

    private boolean mayWaitForBatch() {
        return replica.log().last().position() == beganPosition;
    }

    private void witnessed(boolean done) {
        if (phase == Phase.WITNESSING) {
            asked(done);
            if (done) {
                enter(Phase.SYNCING);
                changed.run();
            }
        }
    }

    private void answered(RecordChange change, @Nullable StreamRecord record) {
        if (record != null && record.epoch() > plan.epoch()) {
            countTimeInPhase();
            if (change instanceof RecordChange.Promote && record.quorum().equals(plan.next())) {
                shard.stats.count(Stat.MOVES_PROMOTED);
                shard.setbacks.forget(replica.stream());
            }
            shard.replicas.learn(replica.stream(), record);
        } else if (change.equals(verdict)) {
            asked(false);
            if (record != null) {
                // The promotion was refused: a node that it relied on has restarted, is down or has been retired.
                abort("one of its nodes restarted, was down or was retired");
            }
        }
    }

    private void asked(boolean succeeded) {
        asking = false;
        timing.askedRegistry(succeeded);
    }

    /** A member that is silent may only be restarting, so it takes the registry's word that the stream needs repair to lift a cap. */
    private boolean isCopyUrgent() {
        return isRepair() && !shard.pacer.caps.mayBind(replica.moveJob());
    }

    /** A move away from a member that is down restores safety, and so goes ahead of waves. */
    private boolean isRepair() {
        return !plan.quorum()
                .all(node ->
                        shard.peers.isAlive(node) && !shard.membership.view().isRetired(node));
    }
}
