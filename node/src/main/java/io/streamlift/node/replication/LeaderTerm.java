package io.streamlift.node.replication;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Births;
import io.streamlift.node.log.Group;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.Run;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.log.StreamRun;
import io.streamlift.node.outbox.Receipt;
import io.streamlift.node.peer.Entry;
import io.streamlift.node.peer.Sender;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import org.jspecify.annotations.Nullable;

/**
 * Leading under one ballot, from its mark on: it ships the log, raises the commit point, confirms the ballot for
 * reads, and proves members that are unproven.
 *
 * <p>Every message to a member has a higher round than the last, and a member's answer to round n shows that it still
 * accepted the ballot at some time after round n began.
 */
public final class LeaderTerm implements Commits.Log {
    /** A member that has this much uncommitted is told the commit point, so that it can seal it. */
    private static final int NOTICE_BYTES = 2 << 10;

    /** P11: a wipe begins by waiting for longer than this, so it finds what a leader sends this soon after its ballot was confirmed. */
    private static final long FRESH_MILLIS = 8_000;

    /** Told whenever the commit point, the confirmed round or a member's progress may have risen. */
    public interface Listener {
        void progressed();
    }

    /** How far the log goes in one batch of the journal. It is run when that is durable. */
    private final class Flush implements Runnable {
        final long batch;
        long end;

        Flush(long batch) {
            this.batch = batch;
        }

        @Override
        public void run() {
            holds(end);
        }
    }

    private final ReplicationContext shard;
    private final Replica replica;
    private final Ballot ballot;
    private final Listener listener;

    /** Null unless the term's messages can go as entries. A plan ends that, and any other record ends the term. */
    private @Nullable Group group;

    final SliceReader pieces;
    private final ProgressTracker members;
    private final Progress own;
    private long committed = Progress.BEFORE_MARK;

    /** The size of all events that have been appended in this term. */
    long appendedBytes;

    private long wantedRound;
    private long confirmedRound;

    /** A time at which no higher ballot had been won; and the round that is to give a later one, or 0, with the time of its beginning. */
    private long confirmedMillis = Long.MIN_VALUE;

    private long freshRound;
    private long freshRoundMillis;
    private long freshRoundEndedMillis = Long.MIN_VALUE;

    private boolean pumpDeferred;
    private boolean syncIsUrgent;
    private boolean over;

    /** Whether this node's word counts only once its witnesses have answered, and whether they are being asked for a round. */
    private final boolean standsAlone;

    private boolean confirming;

    /** The last batch of the journal with an entry that witnesses are not given, and so can vouch for only by its position. */
    private long uncarriedBatch;

    private @Nullable Flush lastFlush;

    private LeaderTerm(ReplicationContext shard, Replica replica, Ballot ballot, Listener listener) {
        this.shard = shard;
        this.replica = replica;
        this.ballot = ballot;
        this.listener = listener;
        group = Group.of(replica.record(), ballot);
        members = new ProgressTracker(shard, replica.record(), ballot.joint());
        pieces = new SliceReader(shard, replica, members);
        own = members.own;
        standsAlone = shard.soleMember.standsAlone(replica.record(), ballot);
        // A row may hand over entries that are still being flushed.
        uncarriedBatch = replica.log().committed().equals(replica.log().last()) ? -1 : shard.journal.openBatch();
        if (standsAlone) {
            own.round = 0;
        }
        for (int i = 0; i < members.voters.nodes().size(); i++) {
            int node = members.voters.nodes().get(i);
            if (node != shard.self() && members.votes(node)) {
                addMember(node, replica.log().last());
            }
        }
    }

    /** Starts the term of a ballot that has just been won, by writing its mark. */
    public static LeaderTerm begin(ReplicationContext shard, Replica replica, Ballot ballot, Listener listener) {
        LeaderTerm term = new LeaderTerm(shard, replica, ballot, listener);
        term.confirmedMillis = shard.nowMillis();
        term.append(EventBlock.EMPTY);
        return term;
    }

    /** Whether this node won the promised ballot in this boot, and left nothing uncommitted when it last led. */
    public static boolean canResume(ReplicationContext shard, Replica replica) {
        Ballot promised = replica.state().promised();
        StreamLog log = replica.log();
        return promised.node() == shard.self()
                && promised.boot() == shard.membership.boot()
                && !promised.joint()
                && promised.fits(replica.record())
                && log.last().ballot().equals(promised)
                && log.committed().equals(log.last());
    }

    /** Takes up a term again, after the replica was evicted or lost touch, with no election. */
    public static LeaderTerm resume(ReplicationContext shard, Replica replica, Listener listener) {
        shard.stats.count(Stat.BALLOTS_RESUMED);
        LeaderTerm term = new LeaderTerm(shard, replica, replica.state().promised(), listener);
        term.committed = replica.log().committed().position();
        term.own.held = term.committed;
        for (LogSender logSender : term.members.logSenders) {
            logSender.member.held = replica.state().isInSync() ? term.committed : Progress.BEFORE_MARK;
        }
        return term;
    }

    /**
     * Takes up the term of a row that had entries outstanding. Their answers are taken like any others.
     *
     * @param held how far each member of the quorum is known to hold the log
     */
    public static LeaderTerm takeUp(ReplicationContext shard, Replica replica, long[] held, Listener listener) {
        LeaderTerm term = new LeaderTerm(shard, replica, replica.state().promised(), listener);
        term.committed = replica.log().committed().position();
        for (Progress member : term.members.all) {
            member.held = held[term.members.voters.indexOf(member.node)];
        }
        return term;
    }

    /**
     * Whether a member that has been sent so many bytes is told of their commit, though no entry follows. Beside a full member it always
     * is, since it could not commit them anew if it had to take over.
     */
    public static boolean owesNotice(ReplicationContext shard, NodeList quorum, long unnoticedBytes) {
        return unnoticedBytes >= NOTICE_BYTES || (unnoticedBytes > 0 && shard.peers.health.hasFullPeer(quorum));
    }

    /** Takes note that this node's own copy counts up to there. */
    public void holds(long end) {
        own.held = Math.max(own.held, end);
        advance();
    }

    public Ballot ballot() {
        return ballot;
    }

    public void end() {
        over = true;
        pieces.release();
    }

    /** Writes the events, or with none the mark, and sends them without waiting for the flush. */
    public void append(EventBlock events) {
        append(events, Births.NONE);
    }

    /** The same, for imported events that have these ages already. */
    public void append(EventBlock events, Births ages) {
        // A copy that was recovered with loss may end among events that are gone, whose positions are never used again.
        long position = Math.max(
                replica.log().last().position(), replica.record().retention().firstPosition());
        Run run = new Run(ballot, position, events);
        long end = run.endPosition();
        // P5. A mark that commits no event may be forgotten, so a stream can be read while nobody can witness.
        boolean needsWitness =
                standsAlone && (events.count() > 0 || replica.log().committed().position() < position);
        appendedBytes += events.sizeBytes();
        shard.replicas.append(replica, run, ages);
        pumpSoon();
        boolean mayCarry = standsAlone
                && !ballot.joint()
                && events.count() > 0
                && ages.marks().isEmpty();
        if (!mayCarry || !shard.witnessClient.carry(new StreamRun(replica.stream(), run))) {
            uncarriedBatch = shard.journal.openBatch();
        }
        if (needsWitness) {
            shard.witnessClient.afterWitnessed(uncarriedBatch, shard.journal.openBatch(), () -> holds(end));
        } else {
            holdOnceFlushed(end);
        }
    }

    /** A turn's appends lie in one batch of the journal, and are taken note of together. */
    private void holdOnceFlushed(long end) {
        if (lastFlush == null || lastFlush.batch != shard.journal.openBatch()) {
            lastFlush = new Flush(shard.journal.openBatch());
            shard.replicas.afterDurable(replica, lastFlush);
        }
        lastFlush.end = end;
    }

    /** Whether the mark, and the events before this position, are committed. */
    public boolean hasCommitted(long endPosition) {
        return committed >= endPosition;
    }

    public boolean hasCommittedMark() {
        return hasCommitted(0);
    }

    /** Asks for a round that begins after now, and returns it. It needs no flush, and rides with the next batch. */
    public long requestRound() {
        wantedRound = shard.nextRound();
        pumpSoon();
        return wantedRound;
    }

    public boolean hasConfirmed(long wanted) {
        return confirmedRound >= wanted;
    }

    boolean isFreshlyConfirmed() {
        return confirmedMillis > shard.nowMillis() - FRESH_MILLIS;
    }

    boolean hasJustEndedFreshRound() {
        return freshRoundEndedMillis > shard.nowMillis() - FRESH_MILLIS;
    }

    /** Begins a round for {@link #isFreshlyConfirmed}, unless one is under way. */
    void confirmAfresh() {
        if (freshRound == 0) {
            freshRound = requestRound();
            freshRoundMillis = shard.nowMillis();
        }
    }

    public void acked(Sender sender, StreamMessage.Ack ack) {
        LogSender logSender = heard(sender, ack.ballot(), ack.round(), ack.requiredPeers());
        if (logSender != null) {
            Progress member = logSender.member;
            if (ack.held().ballot().equals(ballot)) {
                member.held = Math.max(member.held, ack.held().position());
            }
            logSender.acked(ack.round(), ack.held());
            advance();
        }
    }

    public void mismatched(Sender sender, StreamMessage.Mismatch mismatch) {
        LogSender logSender = heard(sender, mismatch.ballot(), mismatch.round(), mismatch.requiredPeers());
        if (logSender != null) {
            logSender.rewind(mismatch);
            advance();
        }
    }

    private @Nullable LogSender heard(Sender sender, Ballot answered, long answeredRound, NodeList requiredPeers) {
        LogSender logSender = members.shipperTo(sender.node());
        if (logSender == null || !answered.equals(ballot) || sender.boot() < logSender.member.boot) {
            return null;
        }
        Progress member = logSender.member;
        if (sender.boot() > member.boot) {
            member.rebooted(sender.boot(), committed);
        }
        member.round = Math.max(member.round, answeredRound);
        member.journalPosition = Math.max(member.journalPosition, sender.journalPosition());
        noteNeeds(member, requiredPeers);
        return logSender;
    }

    /** An unproven member can only be proven by a round that begins after its restart, so by one begun now. */
    private void noteNeeds(Progress member, NodeList requiredPeers) {
        members.voters.setNeeds(member.node, requiredPeers);
        if (requiredPeers.isEmpty()) {
            member.proofRound = 0;
            member.vouched = false;
        } else if (member.proofRound == 0) {
            member.proofRound = requestRound();
            member.proofEnd = replica.log().last().position();
        }
    }

    private void advance() {
        if (over) {
            return;
        }
        noteNeeds(own, shard.membership.requiredPeers(replica.state()));
        if (JointRule.admit(shard, replica, ballot)) {
            Commits.raise(this, members.commitPoint(committed));
            for (Progress member : members.all) {
                long candidate = Math.min(member.round, wantedRound);
                if (candidate > confirmedRound && members.voters.carries(members.accepting(candidate))) {
                    confirmedRound = candidate;
                }
                prove(member);
            }
            if (freshRound != 0 && hasConfirmed(freshRound)) {
                freshRound = 0;
                confirmedMillis = freshRoundMillis;
                freshRoundEndedMillis = shard.nowMillis();
                pumpSoon();
            }
        }
        if (replica.record().factor() > 1
                && isQuiet()
                && members.holding(committed) == members.voters.maskOf(_ -> true)) {
            shard.replicas.markInSync(replica);
        }
        listener.progressed();
    }

    @Override
    public StreamName stream() {
        return replica.stream();
    }

    @Override
    public long committed() {
        return committed;
    }

    @Override
    public void setCommitted(long position) {
        // P11: the pieces that are kept for a lagging member may hold what this erases.
        if (replica.log().hasUncommittedErasure()) {
            pieces.release();
        }
        committed = position;
        shard.replicas.commit(replica, new Point(ballot, position));
    }

    /** A move or an election commits a mark, which is no news by itself. */
    @Override
    public void offerToFeed() {
        if (replica.state().owesNotice()) {
            shard.feedOutbox.offer(replica.stream());
        }
    }

    /** P5: proven on holding the whole log as of a round that everyone it needs accepted. */
    private void prove(Progress member) {
        if (member.proofRound == 0 || member.vouched || member.held < member.proofEnd) {
            return;
        }
        int accepted = members.accepting(member.proofRound);
        if (members.voters.vouchesFor(accepted, member.node) && members.voters.carries(accepted)) {
            member.vouched = true;
            LogSender logSender = members.shipperTo(member.node);
            if (logSender == null) {
                shard.replicas.prove(replica);
                noteNeeds(own, NodeList.EMPTY);
            } else {
                logSender.probe();
            }
        }
    }

    /** Resends what has gone unanswered, and says whether any live member is still owed something. */
    public boolean tick() {
        noteNeeds(own, shard.membership.requiredPeers(replica.state()));
        boolean waiting = !isQuiet();
        boolean proving = false;
        for (Progress member : members.all) {
            proving |= member.proofRound != 0
                    && !members.isLeftBehind(member.node)
                    && members.voters.vouchesFor(members.voters.maskOf(shard.peers::isAlive), member.node);
        }
        boolean unfinished = waiting || proving;
        for (LogSender logSender : members.logSenders) {
            unfinished |= logSender.tick(waiting || proving);
        }
        if (unfinished) {
            advance();
        }
        return unfinished;
    }

    /** Whether everything is committed and every round that was asked for is confirmed. */
    public boolean isQuiet() {
        return committed == replica.log().last().position() && confirmedRound >= wantedRound;
    }

    /** Whether ending the term now, and resuming it when it is next wanted, would cost nobody anything. */
    public boolean isIdle() {
        boolean idle = isQuiet()
                && own.held == committed
                && shard.membership.requiredPeers(replica.state()).isEmpty();
        for (LogSender logSender : members.logSenders) {
            idle = idle && logSender.isIdle();
        }
        return idle;
    }

    /** A number that rises whenever the term gets anywhere. */
    public long checkQuorum() {
        return committed + confirmedRound;
    }

    /** Takes note of a plan. An unproven member may need its sync nodes from now on, though they do not vote. */
    public void planned() {
        group = null;
        members.voters = members.voters.including(replica.record());
    }

    /** Starts copying to the record's sync nodes, which do not vote. */
    public void addSyncNodes(boolean urgent) {
        syncIsUrgent = urgent;

        replica.record().next().stream()
                .filter(node -> node != shard.self() && members.shipperTo(node) == null)
                .forEach(node -> addMember(node, Point.START).beginBacklog());
        pumpSoon();
    }

    /** Says whether the copies to the sync nodes restore a replica. */
    public void setSyncUrgent(boolean urgent) {
        syncIsUrgent = urgent;
    }

    /** Ships the log from its start to the members that are new under this joint ballot, as no sync has gone before. */
    public void sendWholeLog() {
        for (LogSender logSender : members.logSenders) {

            logSender.beginAtStart();
        }
    }

    public ProgressTracker members() {
        return members;
    }

    /** Whether the members that hold the mark, in their present boots, carry the ballot. */
    public boolean isMarkHeld() {
        return hasCommittedMark() && members.voters.carries(members.holding(0));
    }

    void pumpSoon() {
        if (!pumpDeferred) {
            pumpDeferred = true;
            shard.turn.defer(this::pump);
        }
    }

    private void pump() {
        pumpDeferred = false;
        if (!over) {

            pieces.beginPass();
            for (LogSender logSender : members.logSenders) {
                logSender.pump(wantedRound);
            }
            pieces.endPass();
            confirmOwnRound();
            if (confirmedRound < wantedRound || ballot.joint()) {
                advance();
            }
        }
    }

    /** P2: no member would tell a lone owner that a copy of its disk has been started in its place. */
    private void confirmOwnRound() {
        if (own.round < wantedRound && !confirming) {
            confirming = true;
            long round = wantedRound;
            shard.witnessClient.afterConfirmed(() -> {
                confirming = false;
                own.round = Math.max(own.round, round);
                pumpSoon();
            });
        }
    }

    /** Sends the message to a member, as an entry if it can. */
    void send(int node, StreamMessage.Replicate message) {
        Entry entry = group == null ? null : Entry.of(replica.stream(), group, message);
        if (entry == null) {
            shard.send(node, replica, message);
        } else {
            shard.peers.send(node, entry, new Receipt(entry));
        }
    }

    boolean isOver() {
        return over;
    }

    /** Whether a backlog for this member is a repair, which goes ahead of waves. */
    boolean isUrgent(int node) {
        return syncIsUrgent || members.votes(node);
    }

    private LogSender addMember(int node, Point from) {
        LogSender logSender = new LogSender(shard, replica, this, new Progress(node), from);
        members.add(logSender);
        return logSender;
    }
}
