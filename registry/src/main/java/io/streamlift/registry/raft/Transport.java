package io.streamlift.registry.raft;

import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.LogEnd;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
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

/** Sends Raft's messages, in place of Ratis's gRPC, and keeps the member's {@link VoteWatermark}. They arrive at an {@link Inbox}. */
final class Transport implements RaftServerRpc {
    private final RaftSender carrier;
    private final VoteWatermarkFile kept;
    private final Map<RaftPeerId, String> addresses = new ConcurrentHashMap<>();

    private final AtomicLong lastTermWithVote = new AtomicLong(-1);

    private volatile VoteWatermark floor;

    Transport(RaftSender carrier, VoteWatermark floor, VoteWatermarkFile kept) {
        this.kept = kept;
        this.carrier = carrier;
        this.floor = floor;
    }

    VoteWatermark floor() {
        return floor;
    }

    void setFloor(VoteWatermark next) {
        floor = next;
    }

    /** Must come before another member can learn that this one has been in that term, or has stored so much. */
    void willTell(long term, LogEnd log) {
        kept.raise(term, log);
    }

    CompletableFuture<byte[]> send(RaftPeerId to, Call.Raft.Kind kind, byte[] payload) {
        String address = addresses.get(to);
        return address == null
                ? CompletableFuture.failedFuture(new IOException("no address is known for " + to))
                : carrier.carry(address, new Call.Raft(to.toString(), kind, CandidateMark.addTo(kind, payload)));
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        requireVoteAllowed(candidateLog(request), request);
        willTell(request.getCandidateTerm(), LogEnd.EMPTY);
        RequestVoteReplyProto reply =
                RequestVoteReplyProto.parseFrom(await(request.getServerRequest(), Call.Raft.Kind.VOTE, request));
        if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
            lastTermWithVote.accumulateAndGet(request.getCandidateTerm(), Math::max);
        }
        return reply;
    }

    /** Whether another member has voted for this one in that term, which must be the present one. */
    boolean hasVoteIn(long term) {
        return lastTermWithVote.get() == term;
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

    /** Holds for this member's own candidacy as for another's. */
    void requireVoteAllowed(LogEnd own, RequestVoteRequestProto request) throws IOException {
        if (!floor.allowsVote(own, request.getCandidateTerm(), request.getPreVote())) {
            throw new IOException("the vote could contradict what this member has forgotten");
        }
    }

    static LogEnd candidateLog(RequestVoteRequestProto request) {
        TermIndexProto last = request.getCandidateLastEntry();
        return last.getTerm() == 0 ? LogEnd.EMPTY : new LogEnd(last.getTerm(), last.getIndex() + 1);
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
        // The connections are the carrier's, and outlast this run of Ratis.
    }
}
