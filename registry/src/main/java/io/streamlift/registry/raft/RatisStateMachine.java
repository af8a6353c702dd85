package io.streamlift.registry.raft;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.table.LeaderEpochs;
import io.streamlift.registry.wire.LogEnd;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What Ratis calls. The log and the snapshots are the only durable state: the working store is linked afresh from the
 * latest snapshot at every start.
 */
final class RatisStateMachine extends BaseStateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(RatisStateMachine.class);
    private static final long NO_TRANSFER = -1;

    /** The leader's own process gets the very object back, so replies are never encoded for Ratis. */
    record Replies(List<RegistryReply> replies) implements Message {
        @Override
        public ByteString getContent() {
            return ByteString.EMPTY;
        }
    }

    private record Reader(long index, CompletableFuture<Void> applied) {}

    private final LiveState state;
    private final Prefetcher prefetcher;
    private final Path liveDirectory;
    private final Snapshots snapshots;
    private final SnapshotPolicy debt;
    private final VoteWatermarkFile kept;
    private final BiConsumer<String, Throwable> onFailure;
    private final AtomicBoolean checkpointing = new AtomicBoolean();
    private final AtomicInteger snapshotHolds = new AtomicInteger();

    /** Who waits for which index. Reads and batches come one at a time, and give up after a while. */
    private final Queue<Reader> readers = new ConcurrentLinkedQueue<>();

    private volatile @Nullable SnapshotChunkProto receiving;
    private volatile long transferTerm = NO_TRANSFER;
    private volatile boolean closed;
    private volatile boolean stopping;
    private volatile long appliedNanos = System.nanoTime();
    private volatile LongPredicate hasVoteIn = _ -> false;
    private volatile RaftServer.@Nullable Division division;
    private volatile @Nullable VotersFile voters;
    private volatile @Nullable VoteFile voteFile;
    private volatile boolean isAdmitted;
    private volatile @Nullable AwaitToRun cacheEvictor;

    private volatile BooleanSupplier isAnyMemberBehind = () -> false;

    private LogRetention retention = new LogRetention();
    private long reportedIndex = RaftLog.INVALID_LOG_INDEX;

    RatisStateMachine(
            LiveState state,
            Path directory,
            long snapshotEntries,
            VoteWatermarkFile kept,
            BiConsumer<String, Throwable> onFailure) {
        this.kept = kept;
        this.state = state;
        prefetcher = new Prefetcher(state);
        debt = new SnapshotPolicy(snapshotEntries, System.nanoTime());
        this.onFailure = onFailure;
        liveDirectory = directory.resolve("state");
        snapshots = new Snapshots(directory.resolve("checkpoint"));
    }

    /** See {@link Prefetcher#expect}. */
    void expect(ByteString command) {
        prefetcher.expect(command);
    }

    LeaderEpochs history() {
        return state.history();
    }

    List<String> invitedMembers() {
        return state.read(registry -> registry.invitedMembers()).orElse(List.of());
    }

    /** See {@link LogRetention}. */
    void keepLogWhile(BooleanSupplier test) {
        isAnyMemberBehind = test;
    }

    /** While a member is sent a snapshot, neither it nor the log after it may go. */
    void holdSnapshots() {
        snapshotHolds.incrementAndGet();
    }

    void releaseSnapshots() {
        snapshotHolds.decrementAndGet();
    }

    /**
     * Checks a snapshot's every block, in the background. If it is not sound this member must stop, or it would hand the damage to
     * each member that joins, until no sound copy was left.
     */
    CompletableFuture<Void> verify(SnapshotInfo snapshot) {
        CompletableFuture<Void> verified = new CompletableFuture<>();
        holdSnapshots();
        Thread.ofPlatform().name("registry-verify").daemon().start(() -> {
            try {
                verifyTwiceIfNeedBe(snapshot.getTermIndex());
                verified.complete(null);
            } catch (IOException | RuntimeException e) {
                if (!closed && snapshots.exists(snapshot.getTermIndex())) {
                    onFailure.accept("cannot verify the registry's state", e);
                }
                verified.completeExceptionally(e);
            } finally {
                releaseSnapshots();
            }
        });
        return verified;
    }

    /** One bad read must not cost a sound disk. */
    private void verifyTwiceIfNeedBe(TermIndex snapshot) throws IOException {
        try {
            snapshots.verify(snapshot);
        } catch (IOException e) {
            LOG.warn("reading the snapshot again: {}", e.getMessage());
            snapshots.verify(snapshot);
        }
    }

    /** Hands Ratis a chunk of another member's snapshot. The last one fails, with nothing replaced, unless the whole is sound. */
    InstallSnapshotReplyProto install(RaftServer server, InstallSnapshotRequestProto request) throws IOException {
        if (request.getSnapshotChunk().getRequestIndex() == 0) {
            discardTransferUpTo(request.getLeaderTerm());
            transferTerm = Math.max(transferTerm, request.getLeaderTerm());
        }
        receiving = request.getSnapshotChunk();
        try {
            return server.installSnapshot(request);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } finally {
            receiving = null;
        }
    }

    /** A leader that sends entries, or begins a transfer, has ended any earlier one. Ratis would keep its files. */
    void discardTransferUpTo(long leaderTerm) throws IOException {
        if (transferTerm != NO_TRANSFER && transferTerm <= leaderTerm) {
            snapshots.discardReceived();
            transferTerm = NO_TRANSFER;
        }
    }

    /** Ratis applies all that is committed before it closes, which can take a starved member minutes. The next start replays it anyway. */
    void stopApplying() {
        stopping = true;
    }

    Duration idleTime() {
        return Duration.ofNanos(System.nanoTime() - appliedNanos);
    }

    CompletableFuture<Void> whenApplied(long index, long timeoutMillis) {
        if (index <= getLastAppliedTermIndex().getIndex()) {
            return CompletableFuture.completedFuture(null);
        }
        Reader reader = new Reader(index, new CompletableFuture<>());
        readers.add(reader);
        releaseReaders();
        return reader.applied()
                .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> readers.remove(reader));
    }

    private void releaseReaders() {
        long applied = getLastAppliedTermIndex().getIndex();
        for (Reader reader : readers) {
            if (reader.index() <= applied) {
                reader.applied().complete(null);
            }
        }
    }

    @Override
    protected boolean updateLastAppliedTermIndex(TermIndex applied) {
        if (stopping) {
            return false;
        }
        appliedNanos = System.nanoTime();
        boolean changed = super.updateLastAppliedTermIndex(applied);
        releaseReaders();
        return changed;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        Path current = storage.getStorageDir().getCurrentDir().toPath();
        RaftServer.Division own = server.getDivision(group);
        division = own;
        VoteFile vote = new VoteFile(
                current,
                storage.getMetadataFile().getMetadata(),
                () -> Logs.end(own).term(),
                onFailure);
        if (isAdmitted) {
            vote.reserveRoom();
        }
        RatisInternals.setMetadataFile(storage, vote);
        voteFile = vote;
        voters = new VotersFile(current, isAdmitted);
        snapshots.init(storage);
        load();
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        if (stopping) {
            return CompletableFuture.completedFuture(Message.EMPTY);
        }
        // Ratis names it so that the system's tools, which keep 15 characters, cannot tell it from its other threads.
        if (!Thread.currentThread().getName().equals(ReplicatedRegistry.APPLY_THREAD)) {
            Thread.currentThread().setName(ReplicatedRegistry.APPLY_THREAD);
        }
        LogEntryProto entry = transaction.getLogEntry();
        ByteString bytes = entry.getStateMachineLogEntry().getLogData();
        Command command;
        List<RegistryReply> replies;
        long began = System.nanoTime();
        try {
            // A leader has counted its own disk towards the commit.
            kept.raise(entry.getTerm(), new LogEnd(entry.getTerm(), entry.getIndex() + 1));
            Prefetcher.Prepared prepared = prefetcher.take(bytes);
            command = prepared.command();
            // Raft counts from 0, and the registry's positions from 1.
            replies = state.apply(entry.getIndex() + 1, command, prepared.rows());
        } catch (RuntimeException e) {
            onFailure.accept("cannot apply entry " + entry.getIndex() + " of the registry's log", e);
            throw e;
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        retention.applied(bytes.size());
        // Until this release has logged a command, the one before may be started again, and could not read a new
        // snapshot.
        if (!command.versions().equals(VersionRange.FIRST_RELEASE)) {
            considerCheckpoint(bytes.size(), System.nanoTime() - began);
        }
        return CompletableFuture.completedFuture(new Replies(replies));
    }

    /** Ratis uses the answer only to purge its log. */
    @Override
    public long takeSnapshot() {
        SnapshotInfo latest = snapshots.getLatestSnapshot();
        if (latest == null
                || latest.getIndex() <= reportedIndex
                || latest.getIndex() > getLastAppliedTermIndex().getIndex()) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        reportedIndex = latest.getIndex();
        return retention.purgeIndexAfter(reportedIndex, snapshots.latestBytes(), isAnyMemberBehind.getAsBoolean());
    }

    /** Comes just before Ratis swaps in a snapshot from the leader. Closing waits for any checkpoint under way. */
    @Override
    public void pause() {
        try {
            snapshots.verifyReceived(requireNonNull(receiving));
            snapshots.flushReceived();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        state.close();
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        snapshots.adoptInstalled();
        load();
        releaseReaders();
    }

    /** Must come before Ratis starts. The test says whether another member has voted for this one in a term. */
    void requireVotes(LongPredicate test) {
        hasVoteIn = test;
    }

    /** Must come before Ratis starts. See {@link RaftSetup#isAdmitted}. */
    void setAdmitted(boolean admitted) {
        isAdmitted = admitted;
    }

    /** For a member that is admitted while Ratis runs. The change of voters that takes it in then makes their copy. */
    void guardFiles() throws IOException {
        requireNonNull(voteFile).reserveRoom();
        requireNonNull(voters).keepCopy();
    }

    /**
     * Ratis takes office without the lock under which it counted the votes (RATIS-2761), and so perhaps in a later term, which another may
     * win. This comes before its first entry.
     */
    @Override
    public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
        RaftServer.Division own = requireNonNull(division);
        long term = own.getInfo().getCurrentTerm();
        boolean mayLeadAlone = own.getRaftConf().getCurrentPeers().size() == 1
                || own.getRaftConf().getPreviousPeers().size() == 1;
        if (leader.equals(member.getPeerId()) && !mayLeadAlone && !hasVoteIn.test(term)) {
            var failure = new IllegalStateException("nobody has voted for it in term " + term + ". Start it again");
            onFailure.accept("this member must not lead", failure);
            throw failure;
        }
    }

    @Override
    public void notifyLeaderReady() {
        LOG.info("this member leads the registry");
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        onFailure.accept("cannot write the registry's log", cause);
    }

    /** Ratis has just tried to store them, and only logs a failure. */
    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        try {
            requireNonNull(voters)
                    .confirm(LogEntryProto.newBuilder()
                            .setTerm(term)
                            .setIndex(index)
                            .setConfigurationEntry(configuration)
                            .build());
        } catch (IOException e) {
            onFailure.accept("cannot write the registry's voters", e);
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Ratis closes its log after this state machine, whoever began the close. It would then wait for that thread while it holds a lock
     * that the thread needs (RATIS-2719).
     */
    void closeWith(AwaitToRun evictor) {
        cacheEvictor = evictor;
    }

    @Override
    public void close() {
        closed = true;
        Optional.ofNullable(cacheEvictor).ifPresent(AwaitToRun::close);
        state.close();
    }

    private void load() throws IOException {
        retention = new LogRetention();
        getLifeCycle()
                .startAndTransition(
                        () -> {
                            snapshots.restoreTo(liveDirectory);
                            state.open(liveDirectory);
                            SnapshotInfo latest = snapshots.getLatestSnapshot();
                            if (latest != null) {
                                snapshots.requireReached(
                                        latest.getTermIndex(),
                                        state.read(registry -> registry.position())
                                                .orElseThrow());
                                setLastAppliedTermIndex(latest.getTermIndex());
                                reportedIndex = latest.getIndex();
                            }
                        },
                        IOException.class);
    }

    /** A checkpoint flushes RocksDB, which would hold up commands for far too long if it were made on their thread. */
    private void considerCheckpoint(int entryBytes, long workNanos) {
        long now = System.nanoTime();
        debt.add(entryBytes, workNanos);
        if (debt.isDue(now) && snapshotHolds.get() == 0 && checkpointing.compareAndSet(false, true)) {
            debt.clear(now);
            TermIndex applied = getLastAppliedTermIndex();
            Thread.ofPlatform().name("registry-checkpoint").daemon().start(() -> checkpoint(applied));
        }
    }

    private void checkpoint(TermIndex applied) {
        try {
            state.withStore(store -> snapshots.make(store, applied));
        } catch (IOException | RuntimeException e) {
            onFailure.accept("cannot make a snapshot of the registry", e);
        } finally {
            checkpointing.set(false);
        }
    }
}
