package io.streamlift.registry.server;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.RequestLimits;
import io.streamlift.registry.raft.RaftSender;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.Connection;
import io.streamlift.registry.wire.MemberState;
import io.streamlift.registry.wire.Peer;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The standing connections that carry Raft's messages, one to each member, all on one event loop. */
final class RaftConnections implements RaftSender {
    /** Long, since a member that answers late is better than none. Raft's own timeouts decide who leads. */
    private static final long SILENT_MILLIS = 10_000;

    /** Short, since an attempt that began during a partition would go on waiting after it. */
    private static final long GREETING_MILLIS = 3_000;

    private static final long SERVES_MILLIS = 1_000;
    private static final long WATCH_MILLIS = 250;
    private static final long RELAY_MILLIS = 3_000;
    private static final int RELAYED_KIB = 16 << 10;

    private record Wire(Connection connection, CompletableFuture<Void> settled) {}

    private final EventLoop loop;
    private final @Nullable SslContext tls;
    private final MemberRollbackDetector rollbackDetector;
    private final Map<String, Wire> raftConnections = new HashMap<>();
    private final Semaphore relayRoom = new Semaphore(RELAYED_KIB);

    /** See {@link RegistryServer#delayRaftBy}. */
    volatile LongSupplier delayMillis = () -> 0;

    RaftConnections(EventLoop loop, @Nullable SslContext tls, MemberRollbackDetector rollbackDetector) {
        this.rollbackDetector = rollbackDetector;
        this.tls = tls;
        this.loop = loop;
        var _ = loop.scheduleWithFixedDelay(this::watch, WATCH_MILLIS, WATCH_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public CompletableFuture<byte[]> carry(String address, Call.Raft message) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        var _ = call(address, message).thenAccept(answer -> {
            if (answer.orElse(null) instanceof Answer.Raft raft) {
                reply.complete(raft.payload());
            } else {
                reply.completeExceptionally(new IOException(address + " did not take the message"));
            }
        });
        long millis = delayMillis.getAsLong();
        return millis == 0
                ? reply
                : reply.thenApplyAsync(
                        bytes -> bytes, CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS));
    }

    /** Whether the member at that address says that it serves nodes, as it does only once it votes and has caught up. */
    CompletableFuture<Boolean> serves(String address, UUID cluster) {
        return call(address, new Call.Locate(cluster))
                .thenApply(answer -> answer.orElse(null) instanceof Answer.Directions directions
                        && !directions.members().isEmpty())
                .completeOnTimeout(false, SERVES_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** The cluster versions that the member at that address says it serves, if it is the one with that id. */
    CompletableFuture<VersionRange> versionsOf(Peer peer) {
        return call(peer.address(), new Call.Probe())
                .thenApply(answer -> answer.orElse(null) instanceof MemberState state
                                && state.peer().equals(peer)
                        ? state.serves()
                        : VersionRange.UNKNOWN)
                .completeOnTimeout(VersionRange.UNKNOWN, SERVES_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Asks the leader on a node's behalf. Gives nothing if too many such questions are open already. */
    CompletableFuture<Optional<Answer>> relay(String address, Call.Ask ask) {
        int kib = Math.ceilDiv(RequestLimits.sizeBytes(ask.request()), 1024);
        if (!relayRoom.tryAcquire(kib)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return call(address, ask)
                .whenComplete((_, _) -> relayRoom.release(kib))
                .copy()
                .completeOnTimeout(Optional.empty(), RELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Gives nothing if the connection closes first, or this member is stopping. */
    private CompletableFuture<Optional<Answer>> call(String address, Call call) {
        CompletableFuture<Optional<Answer>> answer = new CompletableFuture<>();
        try {
            loop.execute(() -> {
                Wire wire = raftConnections.compute(
                        address, (_, old) -> old == null || old.connection().isClosed() ? open(address) : old);
                var _ = wire.settled()
                        .thenRun(() -> send(
                                address, wire.connection(), call, got -> answer.complete(Optional.ofNullable(got))));
            });
        } catch (RejectedExecutionException stopping) {
            answer.complete(Optional.empty());
        }
        return answer;
    }

    /** Raft's messages are numbered only here, so that they leave in the order of their numbers. */
    private void send(String address, Connection connection, Call call, Consumer<@Nullable Answer> answered) {
        if (call instanceof Call.Raft message) {
            Call.Numbered numbered = rollbackDetector.number(address, message);
            connection.call(numbered, got -> answered.accept(rollbackDetector.open(address, numbered, got)));
        } else {
            connection.call(call, answered);
        }
    }

    private Wire open(String address) {
        CompletableFuture<Void> settled = new CompletableFuture<>();
        Connection connection = Connection.open(loop, tls, address, () -> settled.complete(null));
        connection.whenClosed(() -> settled.complete(null));
        return new Wire(connection, settled);
    }

    private void watch() {
        for (Wire wire : List.copyOf(raftConnections.values())) {
            Connection connection = wire.connection();
            if (connection.silentMillis() > (connection.isReady() ? SILENT_MILLIS : GREETING_MILLIS)) {
                connection.close();
            }
        }
        raftConnections.values().removeIf(wire -> wire.connection().isClosed());
    }
}
