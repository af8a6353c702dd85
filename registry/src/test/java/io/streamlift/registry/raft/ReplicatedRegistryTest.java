package io.streamlift.registry.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.MemberState;
import io.streamlift.registry.wire.Peer;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three members whose messages go by way of a method call, so that they can be cut off from one moment to the next. */
@Timeout(120)
class ReplicatedRegistryTest {
    private static final UUID GROUP = new UUID(1, 1);
    private static final int SNAPSHOT_ENTRIES = 400;

    /** Ratis's hook at the start of the thread that writes its log. */
    private static final String LOG_WRITER = "SegmentedRaftLogWorker.runWorker";

    /** Ratis's hook between a follower's check of a message and its answer. */
    private static final String OPEN_APPEND = "RaftServerImpl.appendEntries.logComplete";

    private static final List<Peer> PEERS = Stream.of("a", "b", "c")
            .map(name -> new Peer(name + "@1", name + ":1"))
            .toList();

    private final Map<String, ReplicatedRegistry> byAddress = new ConcurrentHashMap<>();
    private final AtomicInteger refusedVotes = new AtomicInteger();
    private final AtomicInteger lostVoteRequests = new AtomicInteger();
    private final AtomicInteger snapshotChunks = new AtomicInteger();
    private final Set<String> mayNotStand = ConcurrentHashMap.newKeySet();
    private final Set<String> cutOff = ConcurrentHashMap.newKeySet();
    private final Set<String> losesBatches = ConcurrentHashMap.newKeySet();
    private final Set<String> cannotFlush = ConcurrentHashMap.newKeySet();

    @TempDir
    Path root;

    private ReplicatedRegistry start(int index, VoteWatermark floor) throws IOException {
        Peer peer = PEERS.get(index);
        RaftSetup setup =
                new RaftSetup(root.resolve(peer.name()), GROUP, peer.id(), PEERS, floor, SNAPSHOT_ENTRIES, 1, true);
        ReplicatedRegistry member =
                new ReplicatedRegistry(setup, (to, message) -> carry(peer.address(), to, message), (_, _) -> {});
        byAddress.put(peer.address(), member);
        return member;
    }

    private CompletableFuture<byte[]> carry(String from, String address, Call.Raft message) {
        ReplicatedRegistry member = byAddress.get(address);
        if (cutOff.contains(from) && message.kind() == Call.Raft.Kind.VOTE) {
            lostVoteRequests.incrementAndGet();
        }
        if (cutOff.contains(from)
                || cutOff.contains(address)
                || member == null
                || (mayNotStand.contains(from) && message.kind() == Call.Raft.Kind.VOTE)) {
            return CompletableFuture.failedFuture(new IOException("cut off"));
        }
        if ((cannotFlush.contains(address) || losesBatches.contains(from)) && carriesEntries(message)) {
            return new CompletableFuture<>();
        }
        if (message.kind() == Call.Raft.Kind.SNAPSHOT) {
            snapshotChunks.incrementAndGet();
        }
        return member.raft().receive(message).whenComplete((_, failure) -> {
            if (failure != null && message.kind() == Call.Raft.Kind.VOTE) {
                refusedVotes.incrementAndGet();
            }
        });
    }

    private static boolean carriesEntries(Call.Raft message) {
        try {
            return (message.kind() == Call.Raft.Kind.APPEND || message.kind() == Call.Raft.Kind.URGENT_APPEND)
                    && AppendEntriesRequestProto.parseFrom(message.payload()).getEntriesCount() > 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The others have votes, and cannot stand. */
    private ReplicatedRegistry startWithLeaderA() throws Exception {
        mayNotStand.addAll(List.of("b:1", "c:1"));
        ReplicatedRegistry a = start(0, VoteWatermark.NONE);
        start(1, VoteWatermark.NONE);
        start(2, VoteWatermark.NONE);
        await(() -> status(a) instanceof RegistryReply.Cluster);
        return a;
    }

    private static RegistryReply status(ReplicatedRegistry member) {
        return member.serve(new AdminRequest.Status())
                .exceptionally(_ -> new RegistryReply.Unavailable("it does not lead"))
                .join();
    }

    private Optional<ReplicatedRegistry> leader() {
        return byAddress.values().stream()
                .filter(member -> member.raft().isLeader())
                .findAny();
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    @AfterEach
    void stop() throws IOException {
        for (ReplicatedRegistry member : byAddress.values()) {
            member.close();
        }
    }

    @Test
    void aLeaderThatHasJustBeenCutOffConfirmsNoRead() throws Exception {
        start(0, VoteWatermark.NONE);
        start(1, VoteWatermark.NONE);
        await(() -> leader().map(leader -> leader.raft()
                        .catchUp()
                        .handle((_, failure) -> failure == null)
                        .join())
                .orElse(false));
        ReplicatedRegistry leader = leader().orElseGet(() -> requireNonNull(byAddress.get("a:1")));

        cutOff.addAll(byAddress.keySet());
        assertThatThrownBy(() -> leader.raft().catchUp().join()).isInstanceOf(CompletionException.class);
    }

    @Test
    void aFollowerThatIsCutOffRaisesNoTermThatWouldDeposeTheLeader() throws Exception {
        start(0, VoteWatermark.NONE);
        start(1, VoteWatermark.NONE);
        await(() -> leader().isPresent());
        RaftDivision follower = start(2, VoteWatermark.NONE).raft();
        await(() -> follower.knowsLeader() && follower.appliedIndex() > 0);
        Peer peer = PEERS.get(2);

        cutOff.add(peer.address());
        long term = follower.standing(peer, 1, MemberState.Phase.RUNNING).term();
        await(() -> lostVoteRequests.get() >= 8);
        assertThat(follower.standing(peer, 1, MemberState.Phase.RUNNING).term()).isEqualTo(term);
    }

    @Test
    void aMemberBelowItsFloorNeitherVotesNorStandsUntilTheFloorIsLowered() throws Exception {
        start(0, VoteWatermark.NONE);
        ReplicatedRegistry forgetful = start(1, new VoteWatermark(0, new LogEnd(1, 5)));
        await(() -> refusedVotes.get() >= 3 || leader().isPresent());
        assertThat(leader()).isEmpty();

        forgetful.raft().setFloor(VoteWatermark.NONE);
        await(() -> leader().isPresent());
    }

    @Test
    void aLeaderThatIsAnsweredAndCannotCommitGivesNoStatus() throws Exception {
        ReplicatedRegistry leader = startWithLeaderA();
        cannotFlush.addAll(List.of("b:1", "c:1"));
        assertThat(status(leader)).isInstanceOf(RegistryReply.Unavailable.class);
    }

    @Test
    void aFollowerThatAnswersAndCannotFlushIsToldFromOneThatCan() throws Exception {
        RaftDivision leader = startWithLeaderA().raft();
        cannotFlush.add("c:1");
        long index = leader.nextIndex();
        await(() -> leader.flushes(PEERS.get(1), index).join());
        assertThat(leader.flushes(PEERS.get(2), index).join()).isFalse();
    }

    /** If it were elected, it would write the old leader's batch over its own entries. */
    @Test
    void aFollowerCallsNoElectionWhileItHasAnAppendOpen() throws Exception {
        startWithLeaderA();
        RaftDivision b = requireNonNull(byAddress.get("b:1")).raft();
        await(() -> b.appliedIndex() > 0);
        CompletableFuture<Void> open = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        CodeInjectionForTesting.put(OPEN_APPEND, (member, _, _) -> {
            if (String.valueOf(member).equals("b@1")) {
                open.complete(null);
                released.join();
            }
            return true;
        });
        try {
            open.join();
            long term = b.term();
            cutOff.add("a:1");
            mayNotStand.remove("b:1");
            Thread.sleep(3_000);
            assertThat(b.term()).isEqualTo(term);
        } finally {
            released.complete(null);
            CodeInjectionForTesting.remove(OPEN_APPEND);
        }
        mayNotStand.clear();
        RaftDivision c = requireNonNull(byAddress.get("c:1")).raft();
        await(() -> b.isLeader() || c.isLeader());
    }

    @Test
    void aFirstLeaderWhoseFirstEntryNeverLeftCatchesUp() throws Exception {
        mayNotStand.addAll(List.of("b:1", "c:1"));
        cannotFlush.addAll(List.of("b:1", "c:1"));
        RaftDivision a = start(0, VoteWatermark.NONE).raft();
        RaftDivision b = start(1, VoteWatermark.NONE).raft();
        RaftDivision c = start(2, VoteWatermark.NONE).raft();
        await(() -> a.nextIndex() > 0);

        cutOff.add("a:1");
        cannotFlush.clear();
        mayNotStand.clear();
        await(() -> b.appliedIndex() > 1 && c.appliedIndex() > 1);
        cutOff.clear();

        await(() -> a.appliedIndex() > 1);
    }

    /** Ratis would wait for that thread while it holds the lock that the thread may be waiting for. */
    @Test
    void theEvictorOfTheLogsCacheEndsBeforeTheLogIsClosed() throws Exception {
        ReplicatedRegistry member = start(0, VoteWatermark.NONE);
        RaftLogBase log = (RaftLogBase) RatisGuardsTest.divisionOf(member).getRaftLog();
        Thread evictor = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches("a@1.*cacheEviction.*"))
                .findAny()
                .orElseThrow();

        CompletableFuture<Void> closed;
        try (var _ = log.writeLock()) {
            closed = CompletableFuture.runAsync(() -> assertDoesNotThrow(member::close));
            assertThat(evictor.join(Duration.ofSeconds(20))).isTrue();
        }
        closed.join();
    }

    @Test
    void aLeaderWhoseHeartbeatsArriveAndWhoseBatchesDoNotGivesWay() throws Exception {
        startWithLeaderA();
        RaftDivision b = requireNonNull(byAddress.get("b:1")).raft();
        RaftDivision c = requireNonNull(byAddress.get("c:1")).raft();

        losesBatches.add("a:1");
        mayNotStand.clear();
        mayNotStand.add("a:1");

        await(() -> b.isLeader() || c.isLeader());
    }

    /** An election would need those disks too. */
    @Test
    void aLeaderWhoseFollowersAreStillFlushingStays() throws Exception {
        CompletableFuture<Void> healed = new CompletableFuture<>();
        CodeInjectionForTesting.put(LOG_WRITER, (member, _, _) -> {
            if (!String.valueOf(member).equals(PEERS.getFirst().id())) {
                healed.join();
            }
            return true;
        });
        try {
            mayNotStand.addAll(List.of("b:1", "c:1"));
            RaftDivision a = start(0, VoteWatermark.NONE).raft();
            RaftDivision b = start(1, VoteWatermark.NONE).raft();
            start(2, VoteWatermark.NONE);
            await(() -> b.nextIndex() > 0);

            for (int look = 0; look < 160; look++) {
                assertThat(a.mustGiveWay()).isFalse();
                Thread.sleep(100);
            }
        } finally {
            healed.complete(null);
            CodeInjectionForTesting.remove(LOG_WRITER);
        }
    }

    @Test
    void aFollowerGetsPastASegmentThatItsLeaderCannotRead() throws Exception {
        ReplicatedRegistry leader = startWithLeaderA();
        commitUpTo(leader, SNAPSHOT_ENTRIES - 80);
        requireNonNull(byAddress.remove("c:1")).close();
        // Each term has a segment of its own, and a start caches only the last three.
        for (int term = 0; term < 4; term++) {
            leader = restartLeaderA();
        }
        commitUpTo(leader, SNAPSHOT_ENTRIES + 10);
        leader = restartLeaderA();
        long goal = leader.raft().appliedIndex();
        for (File segment :
                RaftSetup.currentDirectory(root.resolve("a"), GROUP).toFile().listFiles()) {
            if (segment.getName().matches("log_[0-9]+-[0-9]+")) {
                Files.write(segment.toPath(), new byte[0]);
            }
        }

        RaftDivision follower = start(2, VoteWatermark.NONE).raft();

        // Commands bring the next snapshot, in case the last does not reach past the damage.
        while (follower.appliedIndex() < goal) {
            var _ = status(leader);
            Thread.sleep(10);
        }
    }

    @Test
    void aMemberThatHasMissedLessThanASnapshotHoldsCatchesUpFromTheLog() throws Exception {
        ReplicatedRegistry leader = startWithLeaderA();
        createStreams(leader, 20_000);
        Peer away = PEERS.get(2);
        requireNonNull(byAddress.remove(away.address())).close();
        // Ratis purges only segments that are closed, as each is by a new term.
        restartLeaderA();
        RaftDivision a = restartLeaderA().raft();
        await(() -> !a.hears(away));
        commitUpTo(requireNonNull(byAddress.get("a:1")), a.appliedIndex() + 2 * SNAPSHOT_ENTRIES);
        long goal = a.appliedIndex();

        RaftDivision follower = start(2, VoteWatermark.NONE).raft();
        await(() -> follower.appliedIndex() >= goal);

        assertThat(snapshotChunks).hasValue(0);
    }

    private static void createStreams(ReplicatedRegistry leader, int count) {
        var boot = new NodeRequest.Boot(
                UUID.randomUUID(), UUID.randomUUID(), null, "n", "z", "n:1", "", 0, 0, false, 0, false);
        var booted = (RegistryReply.Booted) leader.serve(boot).join();
        List<RecordChange> creations = IntStream.range(0, count)
                .<RecordChange>mapToObj(i -> new RecordChange.Create(StreamName.of("s" + i)))
                .toList();
        assertThat(leader.serve(new NodeRequest.Change(new DiskWatermark(booted.node(), booted.boot(), 0), creations))
                        .join())
                .isInstanceOf(RegistryReply.Records.class);
    }

    @Test
    void ratisHasATimerThreadThatTheTimeoutsRecognize() throws Exception {
        startWithLeaderA();

        await(() -> Thread.getAllStackTraces().keySet().stream().anyMatch(ElectionTimeouts::isTimer));
    }

    @Test
    void aMemberThatWasKilledAsItSwappedItsSnapshotsKeepsTheOldOnes() throws Exception {
        ReplicatedRegistry leader = startWithLeaderA();
        commitUpTo(leader, SNAPSHOT_ENTRIES);
        Path snapshots = RaftSetup.currentDirectory(root.resolve("a"), GROUP).resolveSibling("sm");
        await(() -> snapshots.toFile().list().length > 0);
        stop();
        byAddress.clear();
        Files.move(snapshots, snapshots.resolveSibling("sm.tmp20270110-150000_000"));

        assertThat(start(0, VoteWatermark.NONE).raft().appliedIndex()).isPositive();
    }

    private ReplicatedRegistry restartLeaderA() throws Exception {
        requireNonNull(byAddress.remove("a:1")).close();
        ReplicatedRegistry a = start(0, VoteWatermark.NONE);
        await(() -> status(a) instanceof RegistryReply.Cluster);
        return a;
    }

    private static void commitUpTo(ReplicatedRegistry leader, long index) {
        while (leader.raft().appliedIndex() < index) {
            var _ = status(leader);
        }
    }

    @Test
    void aLeaderThatCannotFlushGivesWay() throws Exception {
        CompletableFuture<Void> healed = new CompletableFuture<>();
        CodeInjectionForTesting.put(LOG_WRITER, (member, _, _) -> {
            if (String.valueOf(member).equals(PEERS.getFirst().id())) {
                healed.join();
            }
            return true;
        });
        try {
            mayNotStand.addAll(List.of("b:1", "c:1"));
            start(0, VoteWatermark.NONE);
            RaftDivision b = start(1, VoteWatermark.NONE).raft();
            RaftDivision c = start(2, VoteWatermark.NONE).raft();
            await(() -> b.nextIndex() > 0 && c.nextIndex() > 0);
            mayNotStand.clear();
            await(() -> b.isLeader() || c.isLeader());
        } finally {
            healed.complete(null);
            CodeInjectionForTesting.remove(LOG_WRITER);
        }
    }
}
