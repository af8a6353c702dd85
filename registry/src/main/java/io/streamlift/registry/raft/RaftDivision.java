package io.streamlift.registry.raft;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.command.Pipeline;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.MemberState;
import io.streamlift.registry.wire.Peer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageImpl;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;

/** One Ratis server under one id, in our terms. Its futures fail if it cannot serve, most often as it does not lead. */
public final class RaftDivision implements AutoCloseable {
    private static final long READ_TIMEOUT_MILLIS = 1_000;
    private static final long FLUSH_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FLUSH_POLL_MILLIS = 10;
    private static final Duration CLOSE_LIMIT = Duration.ofSeconds(30);

    /** A follower that has not answered the leader for this long counts as down. */
    private static final long SILENT_MILLIS = 2_000;

    private interface Submission {
        CompletableFuture<RaftClientReply> submit() throws IOException;
    }

    private final RaftServer server;
    private final RaftServer.Division division;
    private final RatisStateMachine machine;
    private final RaftSender carrier;
    private final Transport transport;
    private final Inbox inbox;
    private final ReadIndexRounds rounds = new ReadIndexRounds();
    private final RaftGroupId group;
    private final List<Peer> founders;
    private final ClientId client = ClientId.randomId();
    private final AtomicLong calls = new AtomicLong();
    private volatile boolean caughtUp;

    /** Ratis closes a leader that has committed its own removal, and deadlocks if it is handed a command just then. */
    private volatile boolean removesItself;

    private volatile RegistryMark committedBefore = RegistryMark.NONE;

    RaftDivision(RaftSetup setup, RaftSender carrier, VoteWatermarkFile kept, RatisStateMachine machine)
            throws IOException {
        this.machine = machine;
        this.carrier = carrier;
        founders = setup.founders();
        group = RaftGroupId.valueOf(setup.group());
        transport = new Transport(carrier, setup.floor(), kept);
        machine.requireVotes(transport::hasVoteIn);
        machine.setAdmitted(setup.isAdmitted());
        boolean founder = founders.stream().anyMatch(peer -> peer.id().equals(setup.id()));
        Path current = RaftSetup.currentDirectory(setup.directory(), setup.group());
        OpenSegments.makeDurable(current);
        VoteFile.repair(current);
        VotersFile.repair(current, setup.isAdmitted());
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(setup.id()))
                .setGroup(RaftGroup.valueOf(group, founder ? toRatis(founders) : List.of()))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RaftTuning.properties(
                        RaftSetup.logDirectory(setup.directory()), setup.snapshotEntries(), setup.slowness()))
                .setParameters(TransportType.parameters(transport, rounds, machine))
                .setStateMachine(machine)
                .build();
        try {
            server.start();
            division = server.getDivision(group);
            machine.closeWith(RatisInternals.cacheEvictorOf(division.getRaftLog()));
        } catch (IOException | RuntimeException e) {
            stopServer();
            throw e;
        }
        ElectionTimeouts timeouts =
                new ElectionTimeouts(division.properties(), () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        RatisInternals.setProperties(division, timeouts);
        inbox = new Inbox(division, machine, transport, timeouts);
        machine.keepLogWhile(this::isAnyMemberBehind);
    }

    /** Takes a message from another member. Fails if it is refused. */
    public CompletableFuture<byte[]> receive(Call.Raft message) {
        if (message.kind() == Call.Raft.Kind.READ) {
            return rounds.readIndex(division)
                    .thenApply(index ->
                            ByteBuffer.allocate(Long.BYTES).putLong(index).array());
        }
        if (message.kind() == Call.Raft.Kind.COMMITTED) {
            WireWriter out = new WireWriter();
            committedBefore.advancedTo(machine.history().latest()).write(out);
            return CompletableFuture.completedFuture(out.toByteArray());
        }
        return inbox.receive(message);
    }

    /** Must come before a member that was started to listen takes part. */
    public void guardFiles() throws IOException {
        machine.guardFiles();
    }

    /** Tells it what the member knew to be committed before this start, which Ratis has forgotten. */
    public void setCommittedBefore(RegistryMark mark) {
        committedBefore = mark;
    }

    /** Checks the latest snapshot in the background, so that damage is found while the other members still have sound copies. */
    void scrub() {
        SnapshotInfo snapshot = machine.getLatestSnapshot();
        if (snapshot != null) {
            var _ = machine.verify(snapshot);
        }
    }

    /** Only for a member that stands by. */
    public LogFetcher copierFrom(Peer fetchHandler) {
        return new LogFetcher(division, machine, inbox, carrier, fetchHandler);
    }

    /**
     * Appends new voters to the log in a new term, with no election, and returns once that is on disk. As for a {@link LogFetcher},
     * the member must be standing by, and be started again afterwards.
     */
    public void imposeVoters(List<Peer> voters, long term) throws IOException {
        LogEnd end = Logs.end(division);
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(Transport.header(division, RaftPeerId.valueOf("nobody"), division.getId()))
                .setLeaderTerm(term)
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .setInitializing(true)
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(end.length())
                        .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                                .addAllPeers(toRatis(voters).stream()
                                        .map(RaftPeer::getRaftPeerProto)
                                        .toList())));
        if (end.length() > 0) {
            request.setPreviousLog(
                    TermIndex.valueOf(end.term(), end.length() - 1).toProto());
        }
        AppendEntriesReplyProto reply = inbox.write(writer -> writer.append(request.build()));
        if (reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
            throw new IOException("Ratis refused the new voters: " + reply.getResult());
        }
    }

    public VoteWatermark floor() {
        return transport.floor();
    }

    public void setFloor(VoteWatermark floor) {
        transport.setFloor(floor);
    }

    /** Whether it is a voter by its own log, and has stored and applied all that it may have forgotten. */
    public boolean hasCaughtUp() {
        caughtUp = caughtUp || (division.getRaftConf().getPeer(server.getId()) != null && hasApplied(floor().log()));
        return caughtUp;
    }

    private boolean hasApplied(LogEnd end) {
        TermIndex applied = machine.getLastAppliedTermIndex();
        return new LogEnd(applied.getTerm(), applied.getIndex() + 1).reaches(end);
    }

    public UUID group() {
        return group.getUuid();
    }

    public boolean isAlive() {
        return division.getInfo().isAlive();
    }

    public boolean isLeader() {
        return isAlive() && division.getInfo().isLeaderReady() && !mustGiveWay();
    }

    /** Whether, as the leader, it has fallen silent so that another is elected. */
    boolean mustGiveWay() {
        return rounds.mustGiveWay(division);
    }

    /** Under an id that its log did not name at the start, Ratis gives no vote until a leader has treated it as a voter. */
    public boolean isInitializing() {
        return division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING;
    }

    /** Until it runs, Ratis has no timer by which to forget a leader. */
    public boolean knowsLeader() {
        return division.getInfo().getLifeCycleState() == LifeCycle.State.RUNNING
                && division.getInfo().getLeaderId() != null;
    }

    /** The voter that this member follows. */
    public Optional<Peer> leader() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        return leader == null || leader.equals(server.getId())
                ? Optional.empty()
                : voters().stream()
                        .filter(voter -> voter.id().equals(leader.toString()))
                        .findAny();
    }

    public long term() {
        return division.getInfo().getCurrentTerm();
    }

    /** Rises several times a second while there is a leader with a majority, since it commits ticks. */
    public long appliedIndex() {
        return division.getInfo().getLastAppliedIndex();
    }

    /** How long this member has applied nothing, in this run of Ratis. */
    public Duration idleTime() {
        return machine.idleTime();
    }

    public List<Peer> voters() {
        return fromRatis(division.getRaftConf().getCurrentPeers());
    }

    /** The log of this member, as that peer's. */
    public MemberState standing(Peer peer, long process, MemberState.Phase phase) {
        RaftConfiguration configuration = division.getRaftConf();
        RaftConfiguration settled = ((RaftStorageImpl) division.getRaftStorage()).readRaftConfiguration();
        return new MemberState(
                peer,
                process,
                phase,
                group(),
                division.getInfo().getCurrentTerm(),
                Logs.end(division),
                configuration.getCurrentPeers().isEmpty() ? founders : fromRatis(configuration.getCurrentPeers()),
                fromRatis(configuration.getPreviousPeers()),
                settled == null ? List.of() : fromRatis(settled.getCurrentPeers()));
    }

    /**
     * The next index of this leader's slowest follower, if that one is far behind and is catching up from the log. A slower leader would
     * not hasten a snapshot.
     */
    OptionalLong stragglerIndex() {
        long start = Math.max(1, division.getRaftLog().getStartIndex());
        return indexesFarBehind().filter(index -> index >= start).min();
    }

    /** A follower that does not answer is taken to be level. */
    private LongStream indexesFarBehind() {
        long[] next = division.getInfo().getFollowerNextIndices();
        long end = division.getRaftLog().getNextIndex();
        return next == null
                ? LongStream.empty()
                : Arrays.stream(next).filter(index -> end - index > Pipeline.STRAGGLING);
    }

    /** Every member knows of those that have no vote. Only the leader knows of voters that are silent or slow. */
    private boolean isAnyMemberBehind() {
        List<Peer> voters = voters();
        return !voters.stream().map(Peer::name).toList().containsAll(machine.invitedMembers())
                || indexesFarBehind().findAny().isPresent()
                || (division.getInfo().isLeader() && !voters.stream().allMatch(this::hears));
    }

    /** Whether the peer is this leader, or has answered it lately. */
    public boolean hears(Peer peer) {
        return silentMillis(peer) < SILENT_MILLIS;
    }

    /** The index that the next entry of the log will get. */
    public long nextIndex() {
        return division.getRaftLog().getNextIndex();
    }

    /** Completes, within a second, with whether this leader knows that the voter has flushed the entry. */
    public CompletableFuture<Boolean> flushes(Peer voter, long index) {
        return flushes(RaftPeerId.valueOf(voter.id()), index, System.nanoTime() + FLUSH_WAIT_NANOS);
    }

    private CompletableFuture<Boolean> flushes(RaftPeerId voter, long index, long deadlineNanos) {
        boolean flushed = index
                <= (voter.equals(server.getId()) ? division.getRaftLog().getFlushIndex() : rounds.flushedIndex(voter));
        return flushed || System.nanoTime() - deadlineNanos >= 0
                ? CompletableFuture.completedFuture(flushed)
                : new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, FLUSH_POLL_MILLIS, TimeUnit.MILLISECONDS)
                        .thenCompose(_ -> flushes(voter, index, deadlineNanos));
    }

    /** How long this leader has not heard from a voter. */
    public long silentMillis(Peer peer) {
        RaftPeerId id = RaftPeerId.valueOf(peer.id());
        if (id.equals(server.getId())) {
            return 0;
        }
        return Roles.of(division.getInfo()).getLeaderInfo().getFollowerInfoList().stream()
                .filter(follower -> follower.getId().getId().equals(id.toByteString()))
                .mapToLong(ServerRpcProto::getLastRpcElapsedTimeMs)
                .findAny()
                .orElse(SILENT_MILLIS);
    }

    /** Changes the membership if it still is as expected. A new voter is first brought up to date. */
    public CompletableFuture<?> setVoters(List<Peer> expected, List<Peer> voters) {
        SetConfigurationRequest.Arguments change = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(toRatis(expected))
                .setServersInNewConf(toRatis(voters))
                .build();
        removesItself = voters.stream()
                .noneMatch(voter -> voter.id().equals(server.getId().toString()));
        return call(() -> server.setConfigurationAsync(
                        new SetConfigurationRequest(client, server.getId(), group, calls.incrementAndGet(), change)))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        removesItself = false;
                    }
                });
    }

    CompletableFuture<List<RegistryReply>> commit(Command command) {
        if (removesItself) {
            return CompletableFuture.failedFuture(new IOException("this member is leaving the registry"));
        }
        WireWriter out = new WireWriter();
        command.write(out);
        Message message = Message.valueOf(UnsafeByteOperations.unsafeWrap(out.array(), 0, out.size()));
        machine.expect(message.getContent());
        return write(message).thenApply(reply -> {
            if (!(reply.getMessage() instanceof RatisStateMachine.Replies(List<RegistryReply> replies))) {
                throw new CompletionException(new IOException("this member is stopping"));
            }
            check(replies.size() == command.requests().size(), "the command was applied here, and not skipped");
            return replies;
        });
    }

    /** Completes once this member has applied everything that was committed before the call. */
    CompletableFuture<?> catchUp() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        CompletableFuture<Long> index = leader == null || leader.equals(server.getId())
                ? rounds.readIndex(division)
                : transport
                        .send(leader, Call.Raft.Kind.READ, new byte[0])
                        .thenApply(reply -> ByteBuffer.wrap(reply).getLong());
        return index.thenCompose(committed -> machine.whenApplied(committed, READ_TIMEOUT_MILLIS))
                .orTimeout(READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** A close that waits for a stalled disk throws, and the process must end, since it still holds the directory. */
    @Override
    public void close() throws IOException {
        BoundedClose.within(CLOSE_LIMIT, "Ratis", () -> {
            inbox.close();
            machine.stopApplying();
            stopServer();
            // If Ratis had begun to close by itself, it may not have let go of the directory yet.
            while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
            }
        });
    }

    private void stopServer() throws IOException {
        try {
            server.close();
        } finally {
            machine.close();
        }
    }

    private CompletableFuture<RaftClientReply> write(Message message) {
        return call(() -> server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(group)
                .setCallId(calls.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(message)
                .build()));
    }

    private static CompletableFuture<RaftClientReply> call(Submission submission) {
        try {
            return submission.submit().thenApply(reply -> {
                if (!reply.isSuccess()) {
                    throw new CompletionException(reply.getException());
                }
                return reply;
            });
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static List<RaftPeer> toRatis(List<Peer> peers) {
        return peers.stream()
                .map(peer -> RaftPeer.newBuilder()
                        .setId(peer.id())
                        .setAddress(peer.address())
                        .build())
                .toList();
    }

    static List<Peer> fromRatis(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(peer -> new Peer(peer.getId().toString(), peer.getAddress()))
                .sorted(Comparator.comparing(Peer::id))
                .toList();
    }
}
