package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.link.RegistryLink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** Plays a node and an operator, who create and delete streams and revoke tokens, and remembers what the registry has acknowledged. */
final class RegistryLoad implements AutoCloseable {
    private static final Retention DELETED = new Retention(0, Retention.UNLIMITED, Retention.UNLIMITED, true);

    /** A registry forgets revoked tokens once it has a thousand. */
    private static final int MOST_TOKENS = 900;

    private static final int LOOKUP_BATCH = 200;

    private final RegistryLink link;
    private final DiskWatermark node;
    private final Set<StreamName> created = ConcurrentHashMap.newKeySet();
    private final Set<StreamName> deleted = ConcurrentHashMap.newKeySet();
    private final Map<Long, String> revokedDigests = new ConcurrentHashMap<>();
    private final Thread thread;
    private volatile long lastAcknowledgedSentNanos = System.nanoTime();
    private volatile boolean closed;
    private int tokens;

    RegistryLoad(RegistryLink link) throws InterruptedException {
        this.link = link;
        RegistryReply.Booted booted = ask(
                new NodeRequest.Boot(
                        UUID.randomUUID(), UUID.randomUUID(), null, "n", "z", "n:1", "", 0, 0, false, 0, false),
                RegistryReply.Booted.class);
        node = new DiskWatermark(booted.node(), booted.boot(), 0);
        thread = Thread.startVirtualThread(() -> {
            for (int turn = 0; !closed; turn++) {
                takeTurn(turn);
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            }
        });
    }

    /** Waits until a creation that is sent from now on is acknowledged, and says how long that took. */
    Duration awaitService(Duration limit) throws InterruptedException {
        long beganNanos = System.nanoTime();
        eventually("the registry serves", limit, () -> lastAcknowledgedSentNanos - beganNanos > 0);
        return Duration.ofNanos(System.nanoTime() - beganNanos);
    }

    void assertNothingIsLost() throws InterruptedException {
        Set<StreamName> gone = Set.copyOf(deleted);
        Map<Long, String> revoked = Map.copyOf(revokedDigests);
        List<StreamName> streams = List.copyOf(created);
        for (int first = 0; first < streams.size(); first += LOOKUP_BATCH) {
            List<StreamName> some = streams.subList(first, Math.min(streams.size(), first + LOOKUP_BATCH));
            List<StreamRecord> records = ask(new NodeRequest.Lookup(some, true), RegistryReply.Records.class)
                    .records();
            for (int index = 0; index < some.size(); index++) {
                StreamRecord record = records.get(index);
                assertThat(record.exists()).as("%s exists", some.get(index)).isTrue();
                assertThat(record.retention().deleted() || !gone.contains(some.get(index)))
                        .as("%s stays deleted", some.get(index))
                        .isTrue();
            }
        }
        List<TokenInfo> listed =
                ask(new AdminRequest.ListTokens(0), RegistryReply.Tokens.class).tokens();
        revoked.forEach((id, digest) -> assertThat(listed)
                .as("token %d stays revoked", id)
                .anyMatch(token -> token.id() == id && token.digest().equals(digest) && token.revoked()));
    }

    /** The creations, deletions and revocations that were acknowledged. */
    List<Integer> counts() {
        return List.of(created.size(), deleted.size(), revokedDigests.size());
    }

    @Override
    public void close() {
        closed = true;
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void takeTurn(int turn) {
        StreamName stream = StreamName.of("s" + turn);
        long sentNanos = System.nanoTime();
        if (!(change(new RecordChange.Create(stream)) instanceof RegistryReply.Records made)
                || !made.records().getFirst().exists()) {
            return;
        }
        created.add(stream);
        lastAcknowledgedSentNanos = sentNanos;
        if (turn % 3 == 0
                && change(new RecordChange.Retain(
                                stream, made.records().getFirst().epoch(), DELETED))
                        instanceof RegistryReply.Records after
                && after.records().getFirst().retention().deleted()) {
            deleted.add(stream);
        }
        if (turn % 10 == 0 && tokens++ < MOST_TOKENS) {
            createAndRevokeToken("%064x".formatted(turn));
        }
    }

    private void createAndRevokeToken(String digest) {
        if (link.ask(new AdminRequest.CreateToken("token", List.of(Grant.EVERYTHING), digest))
                                .join()
                        instanceof RegistryReply.Tokens made
                && link.ask(new AdminRequest.RevokeToken(
                                        made.tokens().getFirst().id()))
                                .join()
                        instanceof RegistryReply.Tokens) {
            revokedDigests.put(made.tokens().getFirst().id(), digest);
        }
    }

    private RegistryReply change(RecordChange change) {
        return link.ask(new NodeRequest.Change(node, List.of(change))).join();
    }

    private <T extends RegistryReply> T ask(RegistryRequest request, Class<T> expected) throws InterruptedException {
        List<RegistryReply> replies = new ArrayList<>();
        eventually("the registry answers", () -> {
            replies.add(link.ask(request).join());
            return !(replies.getLast() instanceof RegistryReply.Unavailable);
        });
        assertThat(replies.getLast()).isInstanceOf(expected);
        return expected.cast(replies.getLast());
    }
}
