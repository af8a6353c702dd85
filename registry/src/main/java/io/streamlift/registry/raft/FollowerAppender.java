package io.streamlift.registry.raft;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.LogEnd;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's thread for one follower. It has one batch of entries and one heartbeat under way at most, and alone
 * changes what the leader believes of the follower. No failure ends it, since Ratis would not replace the thread of a
 * member that is joining (journal/bugs/registry-member-deaf-after-cold-start.md).
 */
final class FollowerAppender extends LogAppenderBase {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerAppender.class);
    private static final long REST_MILLIS = 50;

    /** Whatever this member's own timeouts, since a follower may have the usual ones. */
    private static final long BEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(ElectionTimeouts.USUAL_MILLIS) / 4;

    /** {@code previous} is the index that the message continues from; {@code round} the latest begun before it left. */
    private record Sent(long previous, int entries, long round, CompletableFuture<byte[]> reply) {}

    private final Transport transport;
    private final ReadIndexRounds rounds;
    private final RatisStateMachine machine;
    private final long term;
    private final Semaphore wakeUps = new Semaphore(0);
    private final AtomicLong callIds = new AtomicLong();
    private @Nullable Sent batch;
    private @Nullable Sent heartbeat;
    private long sentRound = -1;
    private long sentNanos = System.nanoTime();

    /** Whether the follower is known to have the entry before its next. Until then it gets only heartbeats. */
    private boolean aligned;

    /** Whether this log is known to hold all that the follower has as committed. Until then the follower gets nothing. */
    private boolean sameHistory;

    private boolean warned;
    private String lastFailure = "none";

    FollowerAppender(
            RaftServer.Division division,
            LeaderState leader,
            FollowerInfo follower,
            Transport transport,
            ReadIndexRounds rounds,
            RatisStateMachine machine) {
        super(division, leader, follower);
        this.transport = transport;
        this.rounds = rounds;
        this.machine = machine;
        term = division.getInfo().getCurrentTerm();
    }

    @Override
    public void run() throws InterruptedException {
        // Ratis would send a joining member the whole snapshot, whatever it has already, and a member that is
        // sent a snapshot older than its log fails at its next write.
        getFollower().setAttemptedToInstallSnapshot();
        getFollower().setNextIndex(getRaftLog().getNextIndex());
        rounds.watch(getFollowerId(), wakeUps);
        try {
            while (isRunning()) {
                try {
                    watchProgress();
                    step();
                    var _ = wakeUps.tryAcquire(BEAT_NANOS / 2, TimeUnit.NANOSECONDS);
                    wakeUps.drainPermits();
                } catch (IOException | ExecutionException | RuntimeException e) {
                    recover(e);
                }
            }
        } finally {
            rounds.unwatch(getFollowerId(), wakeUps);
        }
    }

    /** Its followers have gone on hearing a leader that is stuck, so no other member has anything to say about the outage. */
    private void watchProgress() {
        if (rounds.turnsOutStuck(getServer(), term)) {
            LOG.warn(
                    "this leader commits nothing, and steps down. Its log ends at {}, is flushed to {}, committed to {} and applied"
                            + " to {}. {} has stored up to {}, and the last failure in sending to it was: {}",
                    getRaftLog().getNextIndex() - 1,
                    getRaftLog().getFlushIndex(),
                    getRaftLog().getLastCommittedIndex(),
                    getServer().getInfo().getLastAppliedIndex(),
                    getFollowerId(),
                    getFollower().getMatchIndex(),
                    lastFailure);
        }
    }

    private void step() throws IOException, ExecutionException, InterruptedException {
        if (batch != null && batch.reply().isDone()) {
            Sent answered = batch;
            batch = null;
            settle(answered);
        }
        if (heartbeat != null && heartbeat.reply().isDone()) {
            Sent answered = heartbeat;
            heartbeat = null;
            settle(answered);
        }
        if (rounds.mustGiveWay(getServer())) {
            // Stepping down would need the disk, or a leader in office. Silence has the followers elect another.
            return;
        }
        if (!sameHistory) {
            requireSameHistory();
        }
        if (aligned && batch == null && awaitsLostAnswer()) {
            getFollower().setNextIndex(getFollower().getNextIndex() - 1);
        }
        long next = getFollower().getNextIndex();
        TermIndex previous = getPrevious(next);
        // A blank member takes this one's state. Its own replay of another release's log might end in another.
        boolean isBlank = next == 0 && machine.getLatestSnapshot() != null;
        if (isBlank || next < getRaftLog().getStartIndex() || (next > 0 && previous == null)) {
            sendSnapshot();
        } else if (aligned && batch == null && next < getRaftLog().getNextIndex()) {
            sendBatch(previous, next);
        } else if (heartbeat == null && isHeartbeatDue()) {
            heartbeat = send(previous, List.of());
        }
    }

    /** A segment that has left the cache may have been damaged since. A snapshot gets the follower past it. */
    private void sendBatch(@Nullable TermIndex previous, long next)
            throws IOException, ExecutionException, InterruptedException {
        List<LogEntryProto> entries;
        try {
            entries = Logs.batchFrom(getRaftLog(), next);
        } catch (IOException unreadable) {
            SnapshotInfo snapshot = machine.getLatestSnapshot();
            if (!isRunning() || snapshot == null || snapshot.getIndex() < next) {
                throw unreadable;
            }
            LOG.warn("cannot read the log from entry {} on: {}", next, unreadable.getMessage());
            sendSnapshot();
            return;
        }
        batch = send(previous, entries);
    }

    /**
     * Whether the follower has the whole log, but its answer for the last entry never came. That entry must then be sent again, since the
     * answer to a heartbeat does not say what is on disk. No later entry need come: a new leader writes none until its first is
     * committed (journal/bugs/lost-answer-stops-the-registry.md).
     */
    private boolean awaitsLostAnswer() {
        long last = getFollower().getNextIndex() - 1;
        return last == getRaftLog().getNextIndex() - 1
                && getFollower().getMatchIndex() < last
                && getRaftLog().getLastCommittedIndex() < last;
    }

    /**
     * In Raft a leader has every committed entry. One that was elected among old copies does not, and uses the same terms again, so
     * Raft's own checks would let it extend or replace the only log that has them.
     */
    private void requireSameHistory() throws IOException, ExecutionException, InterruptedException {
        RegistryMark mark = RegistryMark.read(new WireReader(transport
                .send(getFollowerId(), Call.Raft.Kind.COMMITTED, new byte[0])
                .get()));
        sameHistory = mark.position() == 0 || Logs.holds(getServer(), machine.history(), mark);
        if (!sameHistory) {
            if (!warned) {
                LOG.warn(
                        "{} knows position {} to be committed, which this leader lacks, so it is sent nothing. Unless this"
                                + " leader has just been replaced, one of the two was started on an old copy",
                        getFollowerId(),
                        mark.position());
            }
            warned = true;
            throw new IOException("the follower has another history");
        }
    }

    private boolean isHeartbeatDue() {
        return !aligned || sentRound < rounds.latest() || System.nanoTime() - sentNanos >= BEAT_NANOS;
    }

    private Sent send(@Nullable TermIndex previous, List<LogEntryProto> entries) throws IOException {
        sentRound = rounds.latest();
        sentNanos = System.nanoTime();
        AppendEntriesRequestProto request = Logs.withCheckedCommit(getLeaderState()
                .newAppendEntriesRequestProto(getFollower(), entries, previous, callIds.getAndIncrement()));
        // The entries were read without a lock, and might be a later leader's.
        if (!isRunning() || request.getLeaderTerm() != term) {
            throw new IOException("this member leads no more");
        }
        transport.willTell(term, flushedEnd());
        getFollower().updateLastRpcSendTime(entries.isEmpty());
        Call.Raft.Kind kind =
                getServer().getInfo().isLeaderReady() ? Call.Raft.Kind.APPEND : Call.Raft.Kind.URGENT_APPEND;
        CompletableFuture<byte[]> reply = transport.send(getFollowerId(), kind, request.toByteArray());
        var _ = reply.whenComplete((_, _) -> wakeUps.release());
        return new Sent(previous == null ? -1 : previous.getIndex(), entries.size(), sentRound, reply);
    }

    /** It covers all that this leader calls committed. What is not flushed yet a crash may take, even from a sound disk. */
    private LogEnd flushedEnd() {
        long index = getRaftLog().getFlushIndex();
        TermIndex last = index < 0 ? null : getRaftLog().getTermIndex(index);
        return last == null ? LogEnd.EMPTY : new LogEnd(last.getTerm(), index + 1);
    }

    private void settle(Sent sent) throws IOException, ExecutionException, InterruptedException {
        AppendEntriesReplyProto reply =
                AppendEntriesReplyProto.parseFrom(sent.reply().get());
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
            throw deposedBy(reply.getTerm());
        }
        getFollower().updateLastRpcResponseTime();
        rounds.answered(getServer(), getFollowerId(), term, sent.round());
        if (sent.previous() + 1 != getFollower().getNextIndex()) {
            return;
        }
        if (reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
            restartFrom(Logs.nextAfter(reply));
            return;
        }
        aligned = true;
        if (batch != null && reply.getNextIndex() > batch.previous() + batch.entries()) {
            // It has the batch, and is flushing it or catching up with its commands.
            rounds.sawWork();
        }
        if (sent.entries() > 0) {
            rounds.flushed(getFollowerId(), sent.previous() + sent.entries());
            getFollower().updateMatchIndex(sent.previous() + sent.entries());
            getFollower().updateNextIndex(sent.previous() + sent.entries() + 1);
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    /** Forgets what the follower acknowledged, since it may be back on an old disk. */
    private void restartFrom(long next) {
        aligned = false;
        batch = null;
        heartbeat = null;
        // The only way that Ratis offers to lower the match index.
        getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        getFollower().setNextIndex(Math.min(next, getRaftLog().getNextIndex()));
    }

    private void sendSnapshot() throws IOException, ExecutionException, InterruptedException {
        machine.holdSnapshots();
        try {
            SnapshotInfo snapshot = requireNonNull(machine.getLatestSnapshot());
            awaitVerification(snapshot);
            LOG.info("sending {} the snapshot at {}", getFollowerId(), snapshot.getTermIndex());
            for (InstallSnapshotRequestProto chunk :
                    newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
                if (!isRunning() || chunk.getLeaderTerm() != term) {
                    throw new IOException("this member leads no more");
                }
                InstallSnapshotReplyProto reply = transport.installSnapshot(withVotersOnlyAtTheEnd(chunk));
                if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
                    throw deposedBy(reply.getTerm());
                }
                getFollower().updateLastRpcResponseTime();
                if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
                    break;
                }
                rounds.sawWork();
            }
            restartFrom(snapshot.getIndex() + 1);
            wakeUps.release();
        } finally {
            machine.releaseSnapshots();
        }
    }

    /** A large snapshot takes seconds to read, and a follower that was silent for so long would be given up on. */
    private void awaitVerification(SnapshotInfo snapshot) throws IOException, ExecutionException, InterruptedException {
        // First, so that nothing is read for a follower that is down.
        settle(send(snapshot.getTermIndex(), List.of()));
        CompletableFuture<Void> verified = machine.verify(snapshot);
        while (true) {
            try {
                verified.get(BEAT_NANOS, TimeUnit.NANOSECONDS);
                return;
            } catch (TimeoutException stillReading) {
                rounds.sawWork();
                settle(send(snapshot.getTermIndex(), List.of()));
            }
        }
    }

    /** Ratis puts them in every chunk, and the follower would write and flush them every time. */
    private static InstallSnapshotRequestProto withVotersOnlyAtTheEnd(InstallSnapshotRequestProto chunk) {
        return chunk.getSnapshotChunk().getDone()
                ? chunk
                : chunk.toBuilder().clearLastRaftConfigurationLogEntryProto().build();
    }

    private IOException deposedBy(long laterTerm) {
        onFollowerTerm(laterTerm);
        return new IOException("the follower is in term " + laterTerm);
    }

    private void recover(Exception cause) throws InterruptedException {
        if (cause instanceof RuntimeException && isRunning()) {
            LOG.warn("could not send to {}, and will try again", getFollowerId(), cause);
        }
        lastFailure = String.valueOf(cause.getMessage());
        sameHistory = false;
        restartFrom(getRaftLog().getNextIndex());
        if (getLeaderState().isFollowerBootstrapping(getFollower())) {
            // A busy leader looks at a joining member only when told this, and would never give up on a dead one.
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
        Thread.sleep(REST_MILLIS);
    }

    @Override
    public void notifyLogAppender() {
        wakeUps.release();
    }

    @Override
    public long getCallId() {
        return callIds.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return Comparator.naturalOrder();
    }
}
