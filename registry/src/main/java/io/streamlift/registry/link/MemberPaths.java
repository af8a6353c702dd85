package io.streamlift.registry.link;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.registry.wire.Connection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tries a second path to a member of the registry, beside the connection that {@link Members} has: through a peer while the member does
 * not answer, and directly while the connection is relayed.
 */
final class MemberPaths {
    /** The gap grows, since during an outage of the registry every node asks its peers in vain. */
    private static final long FIRST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MAX_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long GREETING_MILLIS = 3_000;
    private static final int REMEMBERED_PEERS = 8;
    private static final int PEERS_AT_ONCE = 3;

    private final EventLoop loop;
    private final @Nullable SslContext memberTls;
    private final BiConsumer<String, Connection> onReady;
    private final Set<Connection> pending = new HashSet<>();
    private final @Nullable MembersFile remembered;
    private final RelayOrder order = new RelayOrder(ThreadLocalRandom.current().nextInt());
    private Supplier<List<NodeInfo>> peers = List::of;
    private @Nullable SslContext peerTls;
    private long turn;
    private long gapNanos = FIRST_GAP_NANOS;
    private long triedNanos = System.nanoTime();

    /** {@code onReady} is given a member's address and a connection on which it has answered, to keep or to close. */
    MemberPaths(
            EventLoop loop,
            @Nullable SslContext memberTls,
            @Nullable MembersFile remembered,
            BiConsumer<String, Connection> onReady) {
        this.remembered = remembered;
        this.loop = loop;
        this.memberTls = memberTls;
        this.onReady = onReady;
    }

    void relayThrough(Supplier<List<NodeInfo>> nodes, @Nullable SslContext tls) {
        peers = nodes;
        peerTls = tls;
    }

    void leaderFound() {
        gapNanos = FIRST_GAP_NANOS;
    }

    /** Saves a few peers, since a node that is starting knows of none until the registry has answered. */
    void rememberPeers(UUID cluster) {
        List<String> some = order.take(peers.get(), 0, REMEMBERED_PEERS);
        if (remembered != null && !some.isEmpty()) {
            remembered.save(new MembersFile.Contents(cluster, some));
        }
    }

    /** Tries to reach these members through the next few peers, if it is time to. */
    void tryRelayed(List<String> members) {
        if (members.isEmpty() || System.nanoTime() - triedNanos < gapNanos) {
            return;
        }
        triedNanos = System.nanoTime();
        gapNanos = Math.min(gapNanos + gapNanos / 4, MAX_GAP_NANOS);
        for (String relay : nextRelays()) {
            members.forEach(member -> attempt(member, ready -> Connection.open(loop, peerTls, relay, member, ready)));
        }
    }

    void tryDirect(String member) {
        attempt(member, ready -> Connection.open(loop, memberTls, member, ready));
    }

    void close() {
        if (remembered != null) {
            remembered.close();
        }
        List.copyOf(pending).forEach(Connection::close);
    }

    private List<String> nextRelays() {
        turn += PEERS_AT_ONCE;
        List<NodeInfo> known = peers.get();
        return known.isEmpty() && remembered != null
                ? RelayOrder.inTurn(
                        remembered.contents().addresses().stream().map(List::of).toList(), turn, PEERS_AT_ONCE)
                : order.take(known, turn, PEERS_AT_ONCE);
    }

    private void attempt(String member, Function<Runnable, Connection> opener) {
        CompletableFuture<Void> ready = new CompletableFuture<>();
        Connection connection = opener.apply(() -> ready.complete(null));
        pending.add(connection);
        connection.whenClosed(() -> pending.remove(connection));
        var timeout = loop.schedule(connection::close, GREETING_MILLIS, TimeUnit.MILLISECONDS);
        var _ = ready.thenRun(() -> {
            timeout.cancel(false);
            if (pending.remove(connection)) {
                onReady.accept(member, connection);
            }
        });
    }
}
