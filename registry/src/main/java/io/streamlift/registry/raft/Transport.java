package io.streamlift.registry.raft;

import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.LogEnd;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.ProtoUtils;

/**
 * Raft's messages in and out, in place of Ratis's gRPC. Every message passes the member's {@link Floor} here, and is
 * refused if it was meant for another id, neither of which Ratis would check.
 */
final class Transport implements RaftServerRpc {
    /** Each leader has two messages under way at most, and each follower one. */
    private static final int QUEUED_MESSAGES = 64;

    /** About a tenth of a second of work. */
    private static final int MAX_UNAPPLIED = 8;

    private static final long HOLD_MILLIS = 30_000;

    private final Carrier carrier;
    private final RatisStateMachine machine;
    private final Donor donor = new Donor();
    private final Map<RaftPeerId, String> addresses = new ConcurrentHashMap<>();

    /** One thread, since Ratis writes to disk in these calls and they must keep their order. */
    private final ExecutorService inbox = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(QUEUED_MESSAGES),
            Thread.ofPlatform().name("registry-raft-inbox").daemon().factory());

    private volatile Floor floor;

    Transport(Carrier carrier, Floor floor, RatisStateMachine machine) {
        this.machine = machine;
        this.carrier = carrier;
        this.floor = floor;
    }

    Floor floor() {
        return floor;
    }

    void setFloor(Floor next) {
        floor = next;
    }

    CompletableFuture<byte[]> send(RaftPeerId to, Call.Raft.Kind kind, byte[] payload) {
        String address = addresses.get(to);
        return address == null
                ? CompletableFuture.failedFuture(new IOException("no address is known for " + to))
                : carrier.carry(address, new Call.Raft(to.toString(), kind, payload));
    }

    /** Fails if the message is refused. */
    CompletableFuture<byte[]> receive(RaftServer.Division division, Call.Raft message) {
        return CompletableFuture.completedFuture(message)
                .thenComposeAsync(
                        _ -> {
                            try {
                                return message.kind() == Call.Raft.Kind.COPY
                                        ? CompletableFuture.completedFuture(
                                                donor.give(division, Copy.Want.decode(message.payload()))
                                                        .encode())
                                        : handle(division, message).thenApply(MessageLite::toByteArray);
                            } catch (IOException e) {
                                return CompletableFuture.failedFuture(e);
                            }
                        },
                        inbox);
    }

    private CompletableFuture<? extends MessageLite> handle(RaftServer.Division division, Call.Raft message)
            throws IOException {
        RaftServer server = division.getRaftServer();
        return switch (message.kind()) {
            case VOTE -> {
                RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(message.payload());
                requireVoteAllowed(Logs.end(division), request);
                // Ratis would ignore the vote of a founder that has been sent nothing yet, though it has forgotten
                // nothing.
                yield CompletableFuture.completedFuture(
                        server.requestVote(request).toBuilder().clearLastEntry().build());
            }
            case APPEND, URGENT_APPEND -> {
                AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(message.payload());
                require(floor.allowsLeader(request.getLeaderTerm()), "the leader's term is over");
                int owed = message.kind() == Call.Raft.Kind.APPEND ? 2 * request.getEntriesCount() : 0;
                long enough = machine.getLastAppliedTermIndex().getIndex() + owed;
                yield server.appendEntriesAsync(request)
                        .thenCompose(reply -> request.getEntriesCount() == 0
                                ? CompletableFuture.completedFuture(reply)
                                : acknowledge(division, reply, enough));
            }
            case SNAPSHOT -> {
                InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(message.payload());
                require(floor.allowsLeader(request.getLeaderTerm()), "the leader's term is over");
                yield CompletableFuture.completedFuture(server.installSnapshot(request));
            }
            case READ, COPY -> throw new IOException("that is not Ratis's to answer");
        };
    }

    /**
     * A follower whose log ran ahead of its state could be elected, and would then serve nobody until it had applied it all. So it
     * answers only once it has nearly caught up, or has applied {@code enough} to be gaining: the leader may depend on it.
     */
    private CompletableFuture<AppendEntriesReplyProto> acknowledge(
            RaftServer.Division division, AppendEntriesReplyProto reply, long enough) {
        // Ratis acknowledges entries that are sent a second time at once, even if their first write is still under way.
        if (reply.getMatchIndex() > division.getRaftLog().getFlushIndex()) {
            return CompletableFuture.failedFuture(new IOException("the entries are not on disk yet"));
        }
        return machine.whenApplied(Math.min(enough, reply.getFollowerCommit() - MAX_UNAPPLIED), HOLD_MILLIS)
                .thenApply(_ -> reply);
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        requireVoteAllowed(candidateLog(request), request);
        return RequestVoteReplyProto.parseFrom(await(request.getServerRequest(), Call.Raft.Kind.VOTE, request));
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return InstallSnapshotReplyProto.parseFrom(await(request.getServerRequest(), Call.Raft.Kind.SNAPSHOT, request));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return AppendEntriesReplyProto.parseFrom(await(request.getServerRequest(), Call.Raft.Kind.APPEND, request));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        throw new IOException("the registry's leaders do not hand over");
    }

    private byte[] await(RaftRpcRequestProto header, Call.Raft.Kind kind, MessageLite request) throws IOException {
        return await(send(RaftPeerId.valueOf(header.getReplyId()), kind, request.toByteArray()));
    }

    static RaftRpcRequestProto header(RaftServer.Division division, RaftPeerId from, RaftPeerId to) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(from.toByteString())
                .setReplyId(to.toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                        division.getMemberId().getGroupId()))
                .build();
    }

    static <T> T await(CompletableFuture<T> result) throws IOException {
        try {
            return result.get();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private void requireVoteAllowed(LogEnd own, RequestVoteRequestProto request) throws IOException {
        require(
                floor.allowsVote(own, request.getCandidateTerm(), request.getPreVote()),
                "the vote could contradict what this member has forgotten");
    }

    private static LogEnd candidateLog(RequestVoteRequestProto request) {
        TermIndexProto last = request.getCandidateLastEntry();
        return last.getTerm() == 0 ? LogEnd.EMPTY : new LogEnd(last.getTerm(), last.getIndex() + 1);
    }

    private static void require(boolean allowed, String otherwise) throws IOException {
        if (!allowed) {
            throw new IOException(otherwise);
        }
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {
        peers.forEach(peer -> addresses.put(peer.getId(), peer.getAddress()));
    }

    @Override
    public void handleException(RaftPeerId peer, Exception cause, boolean reconnect) {
        // The carrier renews its own connections.
    }

    @Override
    public void start() {
        // The member's port is open already.
    }

    /** Ratis only prints this. */
    @Override
    public InetSocketAddress getInetSocketAddress() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    }

    @Override
    public RpcType getRpcType() {
        return new TransportType();
    }

    @Override
    public void close() {
        inbox.shutdown();
    }
}
