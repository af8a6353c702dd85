package io.streamlift.registry.raft;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.state.Command;
import io.streamlift.registry.wire.Peer;
import io.streamlift.registry.wire.Standing;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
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
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** One Ratis server under one id, in our terms. Its futures fail if it cannot serve, most often as it does not lead. */
public final class RaftDivision implements AutoCloseable {
    private static final long READ_TIMEOUT_MILLIS = 1_000;
    private static final long CLOSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A follower that has not answered the leader for this long counts as down. */
    private static final long SILENT_MILLIS = 2_000;

    private interface Submission {
        CompletableFuture<RaftClientReply> submit() throws IOException;
    }

    private final RaftServer server;
    private final RaftServer.Division division;
    private final RatisStateMachine machine;
    private final RaftGroupId group;
    private final List<Peer> founders;
    private final ClientId client = ClientId.randomId();
    private final AtomicLong calls = new AtomicLong();

    RaftDivision(
            Path directory,
            UUID groupId,
            String id,
            List<Peer> founders,
            long snapshotEntries,
            int slowness,
            @Nullable Tls tls,
            RatisStateMachine machine)
            throws IOException {
        this.machine = machine;
        this.founders = founders;
        group = RaftGroupId.valueOf(groupId);
        boolean founder = founders.stream().anyMatch(peer -> peer.id().equals(id));
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(id))
                .setGroup(RaftGroup.valueOf(group, founder ? toRatis(founders) : List.of()))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RaftTuning.properties(directory, snapshotEntries, slowness))
                .setParameters(RaftTuning.parameters(tls))
                .setStateMachine(machine)
                .build();
        try {
            server.start();
            division = server.getDivision(group);
        } catch (IOException | RuntimeException e) {
            stopServer();
            throw e;
        }
    }

    /** Where Ratis listens, on loopback. */
    public InetSocketAddress address() {
        return new InetSocketAddress(
                InetAddress.getLoopbackAddress(),
                server.getServerRpc().getInetSocketAddress().getPort());
    }

    public UUID group() {
        return group.getUuid();
    }

    public boolean isAlive() {
        return division.getInfo().isAlive();
    }

    public boolean isLeader() {
        return isAlive() && division.getInfo().isLeaderReady();
    }

    public boolean knowsLeader() {
        return isAlive() && division.getInfo().getLeaderId() != null;
    }

    /** Rises several times a second while there is a leader with a majority, since it commits ticks. */
    public long appliedIndex() {
        return division.getInfo().getLastAppliedIndex();
    }

    public List<Peer> voters() {
        return fromRatis(division.getRaftConf().getCurrentPeers());
    }

    /** The log of this member, as that peer's. */
    public Standing standing(Peer peer, Standing.Phase phase) {
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        SnapshotInfo snapshot = machine.getLatestSnapshot();
        if (snapshot != null && (last == null || last.getIndex() < snapshot.getIndex())) {
            last = snapshot.getTermIndex();
        }
        RaftConfiguration configuration = division.getRaftConf();
        return new Standing(
                peer,
                phase,
                group(),
                last == null ? 0 : last.getTerm(),
                last == null ? 0 : last.getIndex() + 1,
                configuration.getCurrentPeers().isEmpty() ? founders : fromRatis(configuration.getCurrentPeers()),
                fromRatis(configuration.getPreviousPeers()));
    }

    /** Whether the peer is this leader, or has answered it lately. */
    public boolean hears(Peer peer) {
        RaftPeerId id = RaftPeerId.valueOf(peer.id());
        return id.equals(server.getId())
                || division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
                        .anyMatch(follower -> follower.getId().getId().equals(id.toByteString())
                                && follower.getLastRpcElapsedTimeMs() < SILENT_MILLIS);
    }

    /** Changes the membership if it still is as expected. A new voter is first brought up to date. */
    public CompletableFuture<?> setVoters(List<Peer> expected, List<Peer> voters) {
        SetConfigurationRequest.Arguments change = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(toRatis(expected))
                .setServersInNewConf(toRatis(voters))
                .build();
        machine.holdSnapshots(true);
        return call(() -> server.setConfigurationAsync(
                        new SetConfigurationRequest(client, server.getId(), group, calls.incrementAndGet(), change)))
                .whenComplete((_, _) -> machine.holdSnapshots(false));
    }

    CompletableFuture<List<RegistryReply>> commit(Command command) {
        WireWriter out = new WireWriter();
        command.write(out);
        Message message = Message.valueOf(UnsafeByteOperations.unsafeWrap(out.array(), 0, out.size()));
        return request(RaftClientRequest.writeRequestType(), message).thenApply(reply -> {
            List<RegistryReply> replies = ((RatisStateMachine.Replies) reply.getMessage()).replies();
            check(replies.size() == command.requests().size(), "the command was applied here, and not skipped");
            return replies;
        });
    }

    CompletableFuture<?> catchUp() {
        return request(RaftClientRequest.readRequestType(), Message.EMPTY)
                .orTimeout(READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() throws IOException {
        stopServer();
        // If Ratis had begun to close by itself, it may not have let go of the directory yet.
        long deadline = System.nanoTime() + CLOSE_NANOS;
        while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    private void stopServer() throws IOException {
        try {
            server.close();
        } finally {
            machine.close();
        }
    }

    private CompletableFuture<RaftClientReply> request(RaftClientRequest.Type type, Message message) {
        return call(() -> server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(group)
                .setCallId(calls.incrementAndGet())
                .setType(type)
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

    private static List<Peer> fromRatis(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(peer -> new Peer(peer.getId().toString(), peer.getAddress()))
                .sorted(Comparator.comparing(Peer::id))
                .toList();
    }
}
