package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.MemberState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** P5 where it is hardest: no leader can be elected without the vote of the member that has lost its data. */
@Timeout(180)
class CatchingUpTest {
    /** Many more than a member makes before it decides how to take part. */
    private static final int CALLS = 12;

    enum Disk {
        EMPTY,
        OLD
    }

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final MemberRpc caller = new MemberRpc(loops, null, List.of());

    @TempDir
    Path root;

    @AfterEach
    void stopLoops() {
        var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    /** With frequent snapshots the log is purged, so that a snapshot must be copied first. */
    @ParameterizedTest
    @CsvSource({"EMPTY, 10", "OLD, 10", "OLD, 16384"})
    void aMemberGivesNoVoteUntilItHasTheLogAndThenRecoversUnaided(Disk disk, long snapshotEntries) throws IOException {
        try (Members members = new Members(root, settings -> settings.withSnapshotEntries(snapshotEntries), "a", "b")) {
            members.stop("b");
            members.backUp("b");
            members.start("b");
            members.create("s", 30);
            // Ratis purges only the segments of its log that are closed, as each is by a new term.
            members.stop("a");
            members.start("a");
            members.create("t", 100);
            MemberState candidate = (MemberState) call(members.address("a"), new Call.Probe());
            members.stop("a", "b");
            switch (disk) {
                case EMPTY -> members.wipe("b");
                case OLD -> members.rollBack("b");
            }

            assertNoVoteWhileTheLogIsWithheld(members, candidate);

            members.start("a");
            members.create("u", 1);
            members.awaitAllVoting();
            // Now b's copy is the only one.
            members.stop("a");
            members.wipe("a");
            members.start("a");
            members.assertExist("s", 30);
            members.assertExist("t", 100);
            assertThat(members.failures).isEmpty();
        }
    }

    /** As a member does that has stored the entry which adds it, and which the third voter has never heard of. */
    @Test
    void aCandidateThatAsksForTrialVotesAndNeverWinsKeepsNobodyFromStanding() throws IOException {
        try (Members members = new Members(root, "a", "b")) {
            members.create("s", 1);
            String leader = members.leader();
            String follower = members.address(members.followers().getFirst());
            MemberState was = members.standing(leader);
            MemberState candidate = new MemberState(
                    was.peer(),
                    was.process(),
                    was.phase(),
                    was.group(),
                    was.term(),
                    new LogEnd(was.term(), was.log().length() + 1_000),
                    was.voters(),
                    was.formerVoters(),
                    was.settledVoters());
            members.stop(leader);
            members.await("a trial vote", () -> getsVote(candidate, follower, true));

            AtomicInteger stood = new AtomicInteger();
            EventLoopGroup played = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
            try (var _ = new Port(candidate.peer().address(), null, played, call -> {
                if (call instanceof Call.Numbered raft && raft.message().kind() == Call.Raft.Kind.VOTE) {
                    stood.incrementAndGet();
                }
                return CompletableFuture.completedFuture(new Answer.Directions(false, List.of()));
            })) {
                members.await("the follower to stand, time and again", () -> {
                    var _ = getsVote(candidate, follower, true);
                    return stood.get() >= 5;
                });
            } finally {
                var _ = played.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
            }
        }
    }

    /** Plays a candidate that says how far its log goes, and sends none of it. */
    private void assertNoVoteWhileTheLogIsWithheld(Members members, MemberState was) throws IOException {
        MemberState candidate = new MemberState(
                was.peer(),
                was.process(),
                MemberState.Phase.RUNNING,
                was.group(),
                was.term(),
                was.log(),
                was.voters(),
                was.formerVoters(),
                was.settledVoters());
        AtomicInteger calls = new AtomicInteger();
        EventLoopGroup played = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try (var _ = new Port(candidate.peer().address(), null, played, call -> {
            calls.incrementAndGet();
            return CompletableFuture.completedFuture(
                    call instanceof Call.Probe ? candidate : new Answer.Directions(false, List.of()));
        })) {
            members.start("b");
            members.await("b to have made up its mind", () -> {
                assertThat(getsVote(candidate, members.address("b")))
                        .as("a vote from a member that lacks the log")
                        .isFalse();
                return calls.get() >= CALLS;
            });
        } finally {
            var _ = played.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    private boolean getsVote(MemberState candidate, String address) {
        return getsVote(candidate, address, false);
    }

    private boolean getsVote(MemberState candidate, String address, boolean trial) {
        String voter = candidate.voters().stream()
                .filter(peer -> peer.address().equals(address))
                .findAny()
                .orElseThrow()
                .id();
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(ByteString.copyFromUtf8(candidate.peer().id()))
                        .setReplyId(ByteString.copyFromUtf8(voter))
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(candidate.group()))))
                .setPreVote(trial)
                .setCandidateTerm(candidate.term() + (trial ? 0 : 1))
                .setCandidateLastEntry(TermIndex.valueOf(
                                candidate.log().term(), candidate.log().length() - 1)
                        .toProto())
                .build();
        try {
            return call(address, new Call.Raft(voter, Call.Raft.Kind.VOTE, request.toByteArray()))
                            instanceof Answer.Raft reply
                    && RequestVoteReplyProto.parseFrom(reply.payload())
                            .getServerReply()
                            .getSuccess();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private Answer call(String address, Call call) {
        return caller.call(address, call, 10_000).join().orElse(new Answer.Directions(false, List.of()));
    }
}
