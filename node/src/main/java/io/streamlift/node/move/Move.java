package io.streamlift.node.move;

import io.streamlift.node.call.Call;
import io.streamlift.node.log.Point;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.Sealer;
import io.streamlift.node.replication.AnswerTimes;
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
 *   JOINT       a joint ballot is won, its mark committed, and every member of next catches up with it
 *   PROMOTING   the registry is asked to install next
 *   ABORTING    from any phase: it is asked to keep the old quorum instead
 * </pre>
 *
 * Only a new epoch ends a joint ballot. If the registry does not answer it is asked again, and the stream goes on
 * under both quorums meanwhile. A joint ballot that lingers holds its commit point still for a while, so that the slowest
 * member of a hot stream can reach it.
 *
 * <p>Most streams are so short that the whole log costs no more than the mark. A lone owner skips their syncing, and
 * sends the two together.
 */
public final class Move {
    /** A client may wait this long for each flush that a joint ballot needs of others: well inside the two seconds of P4. */
    private static final long CLIENT_STALL_MILLIS = 300;

    /** The same in all, for a long stream. An abort would throw its copy away, since none may be kept across plans. */
    private static final long LONG_CLIENT_STALL_MILLIS = 1_000;

    /** The most for any targets, even if there are no others. A node keeps no request for much longer. */
    private static final long LONGEST_CLIENT_STALL_MILLIS = Call.DEADLINE_MILLIS - 100;

    /**
     * A client also waits for the old quorum: for the write under way, the promises, and the mark. An abort would spare it
     * none of those, and a stream on slow disks or links would never get away from them.
     */
    private static final int ANSWERS_TO_GO_JOINT = 3;

    /** A long stream goes joint no sooner than this after its sync nodes first caught up, by when they have stored what they were sent. A repair does not wait. */
    private static final long LONG_STEADY_MILLIS = 1_000;

    /** How long a joint ballot may take when nobody is waiting. */
    private static final long JOINT_STALL_MILLIS = 5_000;

    private static final long SYNC_STALL_MILLIS = 10_000;
    private static final int SHORT_BYTES = 16 << 10;

    /** The same under a cap. Such a log is sent without waiting for the cap, so it must be small beside what its start is charged. */
    private static final int CAPPED_SHORT_BYTES = 1 << 10;

    private static final long HOLD_AFTER_MILLIS = 100;
    private static final long HOLD_MILLIS = 200;

    /** Ends a hold before the first append that it keeps waiting times out. */
    private static final long LONGEST_HOLD_MILLIS = LONGEST_CLIENT_STALL_MILLIS - 100;

    /** An answer time counts the flush under way and the write's own. At best, a write waits only for its own. */
    private static final int FLUSHES_PER_ANSWER = 2;

    private static final long RETRY_MILLIS = 100;
    private static final long VERIFY_AGAIN_MILLIS = 1_000;

    /** A short stall can be anyone's fault. Only after this many in a row are the sync nodes taken to be the cause. */
    private static final int SETBACKS_BEFORE_BLAME = 2;

    private static final String RESTARTED = "its only node restarted";

    private enum Phase {
        WITNESSING,
        SYNCING,
        JOINT,
        PROMOTING,
        ABORTING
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

    private final Probation probation;
    private @Nullable SyncNodeSurvey survey;

    private final Map<Integer, CatchUpMonitor> chases = new HashMap<>();

    private Phase phase = Phase.WITNESSING;

    /** A move that only drops copies, or that ends with a single one, must not rely on one with damage that nobody has met. */
    private boolean needsVerifying;

    private long verifyAgainMillis = Long.MIN_VALUE;
    private boolean unsynced;
    private boolean asking;
    private long askAgainMillis = Long.MIN_VALUE;
    private long allHadRoomMillis;
    private long jointSinceMillis;
    private long jointSincePosition;
    private long heldSinceMillis = Long.MAX_VALUE;
    private long firstSyncedMillis = Long.MAX_VALUE;
    private @Nullable LeaderTerm syncingIn;
    private @Nullable RecordChange verdict;

    /** {@code changed} is run when an answer from the registry lets the move go on. */
    public Move(MoveContext shard, Replica replica, Runnable changed) {
        this.shard = shard;
        this.replica = replica;
        this.plan = replica.record();
        this.changed = changed;
        probation = new Probation(shard);
        beganMillis = shard.nowMillis();
        allHadRoomMillis = beganMillis;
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
            phase = Phase.SYNCING;
        }
        ask();
        if (joint && phase == Phase.SYNCING) {
            phase = Phase.JOINT;
            jointSinceMillis = shard.nowMillis();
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
        if (phase == Phase.JOINT && isReadyToPromote(term) && !isOnProbation()) {
            term.holdCommits(false);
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
        long jointMillis = phase == Phase.JOINT ? shard.nowMillis() - jointSinceMillis : 0;
        if (phase == Phase.SYNCING && term != null) {
            // A member may die after the move has begun.
            term.setSyncUrgent(isCopyUrgent());
            askToVerify(term);
            dismiss(
                    node -> term.members().stalledMillis(node) >= SYNC_STALL_MILLIS + excusedMillis(node),
                    " took nothing for a long time");
            dismissIfFull(term);
            dismiss(node -> isFallingBehind(node, term), " could not keep up with its appends");
            if (isLong() && isSteady(term)) {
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
        if (isTakingTooLong(jointMillis, clientWaitMillis)) {
            if (phase == Phase.JOINT && shard.setbacks.count(replica.stream()) >= SETBACKS_BEFORE_BLAME) {
                dismiss(
                        node -> !plan.quorum().contains(node)
                                && (term == null || !term.members().isCaughtUp(node)),
                        " held up the joint ballot");
            }
            abort("the joint ballot took too long");
        }
        if (term != null) {
            boolean hold = mustHoldCommits(term, NodeList.NOBODY);
            shard.stats.add(Stat.MOVES_HELD_COMMITS, hold ? 1 : 0);
            term.holdCommits(hold);
        }
        ask();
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

    private boolean isTakingTooLong(long jointMillis, long clientWaitMillis) {
        long patienceMillis = isLong() ? LONG_CLIENT_STALL_MILLIS : (isFromLoneOwner() ? 1 : 2) * CLIENT_STALL_MILLIS;
        if (jointMillis <= JOINT_STALL_MILLIS && clientWaitMillis <= patienceMillis) {
            return false;
        }
        long quorumMillis = ANSWERS_TO_GO_JOINT
                * Math.max(
                        shard.journal.lastWaitMillis(), AnswerTimes.millisOfMajority(shard.replication, plan.quorum()));
        long nextMillis = ANSWERS_TO_GO_JOINT * mostExcusedMillis();
        long usualMillis = quorumMillis + patienceMillis;
        boolean mayCommitInTime = AnswerTimes.millisOfMajority(shard.replication, plan.next()) / FLUSHES_PER_ANSWER
                < LONGEST_CLIENT_STALL_MILLIS;
        long extendedMillis = mayCommitInTime ? Math.min(LONGEST_CLIENT_STALL_MILLIS, usualMillis + nextMillis) : 0;
        return jointMillis - quorumMillis > JOINT_STALL_MILLIS + nextMillis
                || clientWaitMillis > Math.max(usualMillis, extendedMillis);
    }

    /**
     * A move has one hold, which begins only when every member could catch up before it ends.
     *
     * @param answering the member whose answer has just come, and whose next flush is therefore beginning; or nobody
     */
    private boolean mustHoldCommits(LeaderTerm term, int answering) {
        long now = shard.nowMillis();
        if (phase != Phase.JOINT
                || now - jointSinceMillis < HOLD_AFTER_MILLIS
                || !term.hasCommittedMark()
                || isReadyToPromote(term)) {
            return false;
        }
        if (heldSinceMillis > now
                && plan.next()
                        .all(node -> term.members().isCaughtUp(node) || mayCatchUpInAHold(term, node, answering))) {
            heldSinceMillis = now;
        }
        return heldSinceMillis <= now
                && now - heldSinceMillis < Math.min(LONGEST_HOLD_MILLIS, HOLD_MILLIS + mostExcusedMillis());
    }

    /**
     * A member needs the rest of the flush that began with its last answer, and one more. This node sends itself no answers, so any
     * moment may be its best.
     */
    private boolean mayCatchUpInAHold(LeaderTerm term, int node, int answering) {
        long commitMillis = Math.max(
                AnswerTimes.millisOfMajority(shard.replication, plan.quorum()),
                AnswerTimes.millisOfMajority(shard.replication, plan.next()));
        long lagMillis = AnswerTimes.millisOf(shard.replication, node) - commitMillis;
        boolean isAtItsBest = node == answering || node == shard.self();
        long bestMillis = lagMillis / FLUSHES_PER_ANSWER;
        long flushingMillis = answering == NodeList.NOBODY ? 0 : term.members().stalledMillis(node);
        return (isAtItsBest ? bestMillis : Math.max(bestMillis, lagMillis - flushingMillis)) < LONGEST_HOLD_MILLIS;
    }

    private long mostExcusedMillis() {
        return plan.next().stream().mapToLong(this::excusedMillis).max().orElse(0);
    }

    /** A slow member of next is given the time that its answers take, once the registry has shown that it has no better one. A long copy is worth more than that choice. */
    private long excusedMillis(int node) {
        boolean isChosenAgain =
                shard.setbacks.isAvoided(node) || shard.setbacks.count(replica.stream()) > SETBACKS_BEFORE_BLAME;
        return isChosenAgain || isLong() ? AnswerTimes.millisOf(shard.replication, node) : 0;
    }

    private boolean isReadyToPromote(LeaderTerm term) {
        return term.isMarkHeld() && plan.next().all(term.members()::isCaughtUp) && canStandAlone(term);
    }

    /**
     * Only appends show how a disk goes on. A repair does not wait, and a long copy is worth more than the choice. A stream that has
     * been turned back often enough for its targets to be blamed has no better ones.
     */
    private boolean isOnProbation() {
        return replica.log().last().position() > jointSincePosition
                && probation.isPending(shard.nowMillis() - jointSinceMillis)
                && shard.setbacks.count(replica.stream()) <= SETBACKS_BEFORE_BLAME
                && !isRepair()
                && !isLong();
    }

    private boolean isLong() {
        return replica.state().copyBytes() >= Sealer.LONG_BYTES;
    }

    private boolean isSteady(LeaderTerm term) {
        long now = shard.nowMillis();
        boolean synced = plan.next().all(node -> term.members().isSynced(node) && shard.peers.isAlive(node));
        firstSyncedMillis = synced ? Math.min(firstSyncedMillis, now) : firstSyncedMillis;
        return synced && (!isLong() || isRepair() || now - firstSyncedMillis >= LONG_STEADY_MILLIS);
    }

    /** After a setback the sync nodes must show that they work before appends depend on them. */
    private boolean isShort() {
        return isFromLoneOwner()
                && replica.state().copyBytes()
                        < (shard.pacer.caps.binds(replica.moveJob()) ? CAPPED_SHORT_BYTES : SHORT_BYTES)
                && shard.setbacks.count(replica.stream()) == 0
                && plan.next().all(shard.peers::isAlive);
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
                && shard.nowMillis() >= verifyAgainMillis
                && (plan.quorum().contains(holder) || term.members().isSynced(holder))) {
            verifyAgainMillis = shard.nowMillis() + VERIFY_AGAIN_MILLIS;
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
        // The next tick would be too late for a member that has time for only one flush.
        if (phase == Phase.JOINT && !mayCatchUpInAHold(term, node, NodeList.NOBODY) && mustHoldCommits(term, node)) {
            term.holdCommits(true);
        }
    }

    /** Any member of the quorum may do this, elected or not. If a promotion is on its way too, the first one wins. */
    public void abort(String reason) {
        if (phase != Phase.ABORTING) {
            shard.setbacks.note(replica.stream(), plan.epoch(), reason);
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
        if (plan.next().count(term.members()::isLeftBehind) == 0) {
            allHadRoomMillis = shard.nowMillis();
        } else if (!isLong() || shard.nowMillis() - allHadRoomMillis >= SYNC_STALL_MILLIS) {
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
        // Nobody waits for a sync node, so a long copy is not thrown away for a broken connection.
        long patienceMillis = phase == Phase.SYNCING && replica.log().memoryStart() > 0 ? SYNC_STALL_MILLIS : 0;
        return shard.peers.isAlive(node) || shard.peers.isLatelyLost(node, patienceMillis);
    }

    /** The only member of a quorum has nobody left to vouch for it, so it must be proven while it still has. */
    private boolean canStandAlone(LeaderTerm term) {
        return plan.next().size() > 1 || term.members().isProven(plan.next().get(0));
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
            shard.replicas.afterDurable(
                    replica, () -> shard.registryClient.change(change, record -> answered(change, record)));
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
            if (change instanceof RecordChange.Promote && record.quorum().equals(plan.next())) {
                shard.stats.count(Stat.MOVES_PROMOTED);
                shard.setbacks.forget(replica.stream());
            }
            shard.replicas.learn(replica.stream(), record);
        } else if (change.equals(verdict)) {
            pause();
            if (record != null) {
                // The promotion was refused: a node that it relied on has restarted, is down or has been retired.
                abort("one of its nodes restarted, was down or was retired");
            }
        }
    }

    private void pause() {
        asking = false;
        askAgainMillis = shard.nowMillis() + RETRY_MILLIS;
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
