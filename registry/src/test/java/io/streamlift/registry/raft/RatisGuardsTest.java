package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.Peer;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One member, which the test leads into the corners where Ratis 3.3.0 goes wrong by itself. */
@Timeout(90)
class RatisGuardsTest {
    private static final String LOG_WRITER = "SegmentedRaftLogWorker.runWorker";
    private static final Peer OWN = new Peer("own@1", "own");
    private static final List<Peer> THREE = List.of(new Peer("b@1", "b"), new Peer("c@1", "c"), OWN);

    private final List<String> failures = new CopyOnWriteArrayList<>();
    private final VoteWatermarkFile kept = VoteWatermarkFile.none();

    @TempDir
    Path root;

    @Test
    void theLateEndOfADeposedLeadersSnapshotChangesNoVoter() throws Exception {
        try (ReplicatedRegistry member = start(THREE)) {
            send(member, Call.Raft.Kind.APPEND, heartbeat(member, 5).build()).join();

            var voters = RaftConfigurationProto.newBuilder()
                    .addPeers(RaftPeer.newBuilder()
                            .setId("b@1")
                            .setAddress("b")
                            .build()
                            .getRaftPeerProto());
            send(
                            member,
                            Call.Raft.Kind.SNAPSHOT,
                            chunk(member, 4, 9)
                                    .setLastRaftConfigurationLogEntryProto(LogEntryProto.newBuilder()
                                            .setIndex(3)
                                            .setConfigurationEntry(voters))
                                    .build())
                    .join();

            assertThat(member.raft().voters()).isEqualTo(THREE);
        }
    }

    @Test
    void aChunkOutOfTurnDoesNotKeepTheMemberFromStanding() throws Exception {
        try (ReplicatedRegistry member = start(THREE)) {
            send(member, Call.Raft.Kind.APPEND, heartbeat(member, 5).build()).join();

            assertThatThrownBy(send(
                            member, Call.Raft.Kind.SNAPSHOT, chunk(member, 5, 9).build())::join)
                    .hasCauseInstanceOf(IOException.class);

            await(() -> !member.raft().knowsLeader());
        }
    }

    @Test
    void aSnapshotWaitsForTheWritesThatItWouldDrop() throws Exception {
        CompletableFuture<Void> healed = new CompletableFuture<>();
        CodeInjectionForTesting.put(LOG_WRITER, (_, _, _) -> {
            healed.join();
            return true;
        });
        try (ReplicatedRegistry member = start(THREE)) {
            var entry = LogEntryProto.newBuilder().setTerm(5).setMetadataEntry(MetadataProto.getDefaultInstance());
            var batch = send(
                    member,
                    Call.Raft.Kind.APPEND,
                    heartbeat(member, 5).addEntries(entry).build());
            var chunk =
                    send(member, Call.Raft.Kind.SNAPSHOT, chunk(member, 5, 0).build());
            Thread.sleep(1_000);
            boolean overtook = chunk.isDone();
            healed.complete(null);

            batch.join();
            chunk.join();
            assertThat(overtook).isFalse();
        } finally {
            healed.complete(null);
            CodeInjectionForTesting.remove(LOG_WRITER);
        }
    }

    /** The test does what the thread of an earlier election would, if it were held up just after it had won. */
    @Test
    void aCandidateThatNobodyHasVotedForWritesNoEntry() throws Exception {
        try (ReplicatedRegistry member = start(THREE)) {
            RaftServer.Division division = divisionOf(member);
            Method takeOffice = division.getClass().getDeclaredMethod("changeToLeader");
            takeOffice.setAccessible(true);
            synchronized (division) {
                if (division.getInfo().isFollower()) {
                    Method stand = division.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
                    stand.setAccessible(true);
                    stand.invoke(division, false);
                }
                assertThatThrownBy(() -> takeOffice.invoke(division))
                        .hasRootCauseInstanceOf(IllegalStateException.class);
            }

            assertThat(member.raft().nextIndex()).isZero();
            assertThat(failures).containsExactly("this member must not lead");
        }
    }

    @Test
    void aMemberThatStopsLeavesTheRestOfItsReplay() throws Exception {
        try (ReplicatedRegistry member = start(List.of(OWN))) {
            await(member.raft()::isLeader);
            while (member.raft().appliedIndex() < 100) {
                member.serve(new AdminRequest.Status()).join();
            }
        }
        ReplicatedRegistry member;
        CompletableFuture<Void> closed;
        // Each command takes this lock.
        synchronized (kept) {
            member = start(List.of(OWN));
            RaftServer.Division division = divisionOf(member);
            await(() -> division.getRaftLog().getLastCommittedIndex() > 100);
            closed = CompletableFuture.runAsync(() -> assertDoesNotThrow(member::close));
            await(() -> !member.raft().isAlive());
        }
        closed.join();

        assertThat(member.raft().appliedIndex()).isLessThan(100);
    }

    private ReplicatedRegistry start(List<Peer> founders) throws IOException {
        return new ReplicatedRegistry(
                new RaftSetup(root, new UUID(1, 1), OWN.id(), founders, VoteWatermark.NONE, 1_000_000, 1, true),
                (_, _) -> CompletableFuture.failedFuture(new IOException("nobody listens")),
                kept,
                (what, _) -> failures.add(what));
    }

    static RaftServer.Division divisionOf(ReplicatedRegistry member) throws ReflectiveOperationException {
        Field field = RaftDivision.class.getDeclaredField("division");
        field.setAccessible(true);
        return (RaftServer.Division) field.get(member.raft());
    }

    private static CompletableFuture<byte[]> send(ReplicatedRegistry member, Call.Raft.Kind kind, MessageLite message) {
        return member.raft().receive(new Call.Raft(OWN.id(), kind, message.toByteArray()));
    }

    private static AppendEntriesRequestProto.Builder heartbeat(ReplicatedRegistry member, long term)
            throws ReflectiveOperationException {
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(header(member))
                .setLeaderTerm(term)
                .setLeaderCommit(-1);
    }

    private static InstallSnapshotRequestProto.Builder chunk(ReplicatedRegistry member, long term, int index)
            throws ReflectiveOperationException {
        return InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(header(member))
                .setLeaderTerm(term)
                .setSnapshotChunk(SnapshotChunkProto.newBuilder()
                        .setRequestId("transfer")
                        .setRequestIndex(index)
                        .setTermIndex(TermIndex.valueOf(term, 50).toProto()));
    }

    private static RaftRpcRequestProto header(ReplicatedRegistry member) throws ReflectiveOperationException {
        return Transport.header(divisionOf(member), RaftPeerId.valueOf("b@1"), RaftPeerId.valueOf(OWN.id()));
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }
}
