package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.MemberState;
import io.streamlift.registry.wire.Peer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One bit flips in a snapshot of member a, whose log no longer reaches back to that of a newcomer. */
@Timeout(180)
class DamagedSnapshotsTest {
    private static final UUID GROUP = new UUID(1, 1);
    private static final Peer A = new Peer("a@1", "a:1");
    private static final Peer B = new Peer("b@1", "b:1");
    private static final long NO_MORE_SNAPSHOTS = 1_000_000;
    private static final RaftSender NOWHERE = (_, _) -> CompletableFuture.failedFuture(new IOException("cut off"));

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();

    @TempDir
    Path root;

    private ReplicatedRegistry start(String name, String id, long snapshotEntries, RaftSender carrier)
            throws IOException {
        RaftSetup setup =
                new RaftSetup(root.resolve(name), GROUP, id, List.of(A), VoteWatermark.NONE, snapshotEntries, 1, true);
        return new ReplicatedRegistry(setup, carrier, (_, cause) -> failures.add(cause));
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    private List<Path> files(String member) {
        try (Stream<Path> all = Files.walk(RaftSetup.logDirectory(root.resolve(member)))) {
            return all.toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ratis purges only the segments of its log that are closed, as each is by a restart. */
    @BeforeEach
    void purgeTheLog() throws Exception {
        do {
            try (ReplicatedRegistry a = start("a", A.id(), 8, NOWHERE)) {
                await(a.raft()::isLeader);
                for (int i = 0; i < 30; i++) {
                    a.serve(new AdminRequest.SetGracePeriod(60_000 + i)).join();
                }
            }
        } while (files("a").stream()
                .map(file -> file.getFileName().toString())
                .anyMatch(name -> name.matches("log_(0-.*|inprogress_0)")));
    }

    /** In the last file of the latest snapshot to be sent, and in its copy, so that the running store does not meet it. */
    private void flipABit() {
        Path file = files("a").stream()
                .filter(path -> path.toString().endsWith(".sst"))
                .max(Comparator.<Path>comparingLong(path -> Long.parseLong(
                                path.getName(path.getNameCount() - 2).toString().split("_", 2)[1]))
                        .thenComparing(Comparator.naturalOrder()))
                .orElseThrow();
        try {
            byte[] bytes = Files.readAllBytes(file);
            bytes[10] ^= 1;
            Files.delete(file);
            Files.write(file, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void copyAll(LogFetcher copier, ReplicatedRegistry from) throws IOException {
        LogEnd end = from.raft().standing(A, 1, MemberState.Phase.WAITING).log();
        while (!copier.hasReached(end)) {
            try {
                copier.copyPiece();
            } catch (IOException e) {
                // The donor refuses while it is verifying.
                if (copier.hasBegun()) {
                    throw e;
                }
            }
        }
    }

    @Test
    void aLeaderSendsNothingOfADamagedSnapshotAndStops() throws Exception {
        AtomicInteger chunks = new AtomicInteger();
        try (ReplicatedRegistry b = start("b", B.id(), NO_MORE_SNAPSHOTS, NOWHERE);
                ReplicatedRegistry a = start("a", A.id(), NO_MORE_SNAPSHOTS, (_, message) -> {
                    chunks.addAndGet(message.kind() == Call.Raft.Kind.SNAPSHOT ? 1 : 0);
                    return b.raft().receive(message);
                })) {
            await(a.raft()::isLeader);
            flipABit();
            var _ = a.raft().setVoters(List.of(A), List.of(A, B));
            await(() -> !failures.isEmpty() || chunks.get() > 0);
            assertThat(chunks).hasValue(0);
            assertThat(failures.getFirst()).isInstanceOf(DamagedSnapshotException.class);
        }
    }

    @Test
    void aDonorGivesNothingOfADamagedSnapshotAndStops() throws Exception {
        try (ReplicatedRegistry a = start("a", "a@standby", NO_MORE_SNAPSHOTS, NOWHERE);
                ReplicatedRegistry b = start(
                        "b", B.id(), NO_MORE_SNAPSHOTS, (_, message) -> a.raft().receive(message))) {
            flipABit();
            assertThatThrownBy(b.raft().copierFrom(A)::copyPiece).isInstanceOf(IOException.class);
            await(() -> !failures.isEmpty());
            assertThat(failures.getFirst()).isInstanceOf(DamagedSnapshotException.class);
        }
    }

    @Test
    void aSnapshotThatIsDamagedAfterItsSenderHasCheckedItIsNotAdopted() throws Exception {
        AtomicInteger pieces = new AtomicInteger();
        try (ReplicatedRegistry a = start("a", "a@standby", NO_MORE_SNAPSHOTS, NOWHERE);
                ReplicatedRegistry b = start(
                        "b",
                        B.id(),
                        NO_MORE_SNAPSHOTS,
                        (_, message) -> a.raft().receive(message).thenApply(piece -> {
                            if (pieces.incrementAndGet() == 1) {
                                flipABit();
                            }
                            return piece;
                        }))) {
            assertThatThrownBy(() -> copyAll(b.raft().copierFrom(A), a)).hasStackTraceContaining("is damaged");
            assertThat(files("b")).noneMatch(file -> file.toString().endsWith(".sst"));
        }
    }

    @Test
    void transfersThatAreCutShortDoNotPileUp() throws Exception {
        Set<String> transfers = ConcurrentHashMap.newKeySet();
        try (ReplicatedRegistry b = start("b", B.id(), NO_MORE_SNAPSHOTS, NOWHERE)) {
            try (ReplicatedRegistry a = start("a", A.id(), NO_MORE_SNAPSHOTS, (address, message) -> {
                if (message.kind() != Call.Raft.Kind.SNAPSHOT) {
                    return b.raft().receive(message);
                }
                SnapshotChunkProto chunk = assertDoesNotThrow(
                                () -> InstallSnapshotRequestProto.parseFrom(message.payload()))
                        .getSnapshotChunk();
                return chunk.getRequestIndex() > 0 || transfers.size() == 3
                        ? NOWHERE.carry(address, message)
                        : b.raft().receive(message).whenComplete((_, _) -> transfers.add(chunk.getRequestId()));
            })) {
                await(a.raft()::isLeader);
                await(() -> {
                    var _ = a.raft().setVoters(List.of(A), List.of(A, B));
                    return transfers.size() == 3;
                });
            }
            assertThat(files("b"))
                    .filteredOn(file -> file.getFileName().toString().startsWith("snapshot-"))
                    .hasSize(1);
        }
    }

    @Test
    void theScrubFindsDamageThatNothingReads() throws Exception {
        try (ReplicatedRegistry a = start("a", "a@standby", NO_MORE_SNAPSHOTS, NOWHERE)) {
            flipABit();
            a.raft().scrub();
            await(() -> !failures.isEmpty());
            assertThat(failures.getFirst()).isInstanceOf(DamagedSnapshotException.class);
        }
    }

    /** RocksDB opens such a directory as an empty store, in which every stream would be created anew. */
    @Test
    void aMemberDoesNotStartOnASnapshotThatOpensAsAnEarlierState() throws Exception {
        for (Path file : files("a")) {
            if (file.getName(file.getNameCount() - 2).toString().matches("[0-9]+_[0-9]+")) {
                Files.delete(file);
            }
        }

        assertThatThrownBy(() ->
                        start("a", "a@standby", NO_MORE_SNAPSHOTS, NOWHERE).close())
                .hasStackTraceContaining("is damaged");
    }
}
