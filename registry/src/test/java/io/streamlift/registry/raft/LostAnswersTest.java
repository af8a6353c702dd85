package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.Peer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One member of three is dead. The follower stores every entry, but its first answer for each is lost. */
@Timeout(90)
class LostAnswersTest {
    private static final List<Peer> FOUNDERS =
            List.of(new Peer("a@1", "a"), new Peer("b@1", "b"), new Peer("dead@1", "dead"));

    private final Map<String, ReplicatedRegistry> running = new ConcurrentHashMap<>();
    private final Set<TermIndex> lost = ConcurrentHashMap.newKeySet();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();

    @TempDir
    Path root;

    @Test
    void aNewLeaderTakesOfficeAndGoesOnCommitting() throws Exception {
        try (ReplicatedRegistry a = start("a");
                ReplicatedRegistry b = start("b")) {
            await(() -> a.raft().isLeader() || b.raft().isLeader());
            await(() -> a.raft().appliedIndex() >= 5 && b.raft().appliedIndex() >= 5);

            assertThat(lost).isNotEmpty();
            assertThat(failures).isEmpty();
        }
    }

    private ReplicatedRegistry start(String name) throws IOException {
        RaftSetup setup = new RaftSetup(
                root.resolve(name), new UUID(1, 1), name + "@1", FOUNDERS, VoteWatermark.NONE, 1_000_000, 1, true);
        ReplicatedRegistry member = new ReplicatedRegistry(setup, this::carry, (_, cause) -> failures.add(cause));
        running.put(name, member);
        return member;
    }

    private CompletableFuture<byte[]> carry(String address, Call.Raft message) {
        ReplicatedRegistry member = running.get(address);
        if (member == null) {
            return CompletableFuture.failedFuture(new IOException("nobody listens"));
        }
        return member.raft()
                .receive(message)
                .thenCompose(answer -> endsInANewEntry(message)
                        ? CompletableFuture.failedFuture(new IOException("the answer is lost"))
                        : CompletableFuture.completedFuture(answer));
    }

    private boolean endsInANewEntry(Call.Raft message) {
        if (message.kind() != Call.Raft.Kind.APPEND && message.kind() != Call.Raft.Kind.URGENT_APPEND) {
            return false;
        }
        var entries = assertDoesNotThrow(() -> AppendEntriesRequestProto.parseFrom(message.payload()))
                .getEntriesList();
        return !entries.isEmpty() && lost.add(TermIndex.valueOf(entries.getLast()));
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }
}
