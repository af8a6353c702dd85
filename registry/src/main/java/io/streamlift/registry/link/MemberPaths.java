package io.streamlift.registry.link;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.streamlift.registry.wire.Connection;
import java.util.Comparator;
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

    private final EventLoop loop;
    private final @Nullable SslContext memberTls;
    private final BiConsumer<String, Connection> onReady;
    private final Set<Connection> pending = new HashSet<>();
    private final @Nullable MembersFile remembered;
    private final int salt = ThreadLocalRandom.current().nextInt() | 1;
    private Supplier<List<String>> peers = List::of;
    private @Nullable SslContext peerTls;
    private int turn = ThreadLocalRandom.current().nextInt();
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

    void relayThrough(Supplier<List<String>> addresses, @Nullable SslContext tls) {
        peers = addresses;
        peerTls = tls;
    }

    void leaderFound() {
        gapNanos = FIRST_GAP_NANOS;
    }

    /** Saves a few peers, since a node that is starting knows of none until the registry has answered. */
    void rememberPeers(UUID cluster) {
        List<String> some = peers.get().stream()
                .sorted(Comparator.comparingInt(peer -> peer.hashCode() * salt))
                .limit(REMEMBERED_PEERS)
                .toList();
        if (remembered != null && !some.isEmpty()) {
            remembered.save(new MembersFile.Contents(cluster, some));
        }
    }

    /** Tries to reach these members through the next peer, if it is time to. */
    void tryRelayed(List<String> members) {
        if (members.isEmpty() || System.nanoTime() - triedNanos < gapNanos) {
            return;
        }
        triedNanos = System.nanoTime();
        gapNanos = Math.min(gapNanos + gapNanos / 4, MAX_GAP_NANOS);
        List<String> known = peers.get();
        List<String> relays =
                known.isEmpty() && remembered != null ? remembered.contents().addresses() : known;
        if (!relays.isEmpty()) {
            String relay = relays.get(Math.floorMod(turn++, relays.size()));
            members.forEach(member -> attempt(member, ready -> Connection.open(loop, peerTls, relay, member, ready)));
        }
    }

    void tryDirect(String member) {
        attempt(member, ready -> Connection.open(loop, memberTls, member, ready));
    }

    void close() {
        List.copyOf(pending).forEach(Connection::close);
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
