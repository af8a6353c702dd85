package io.streamlift.registry.server;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.Connection;
import io.streamlift.registry.wire.Standing;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Blocking calls to other members, each over a connection of its own. Only admission makes them, and rarely. */
final class Neighbours {
    private static final long PROBE_MILLIS = 1_000;
    private static final long JOIN_MILLIS = 5_000;

    private final EventLoopGroup loops;
    private final @Nullable SslContext tls;
    private final Set<String> addresses;

    Neighbours(EventLoopGroup loops, @Nullable SslContext tls, List<String> seeds) {
        this.tls = tls;
        this.loops = loops;
        addresses = new LinkedHashSet<>(seeds);
    }

    /** The standing of every member that answers in time, this one's among them. */
    Collection<Standing> probe(Standing own) {
        return probe(own, PROBE_MILLIS);
    }

    Collection<Standing> probe(Standing own, long timeoutMillis) {
        Stream.concat(own.allVoters(), own.settledVoters().stream()).forEach(peer -> addresses.add(peer.address()));
        List<CompletableFuture<Optional<Answer>>> calls = addresses.stream()
                .map(address -> call(address, new Call.Probe(), timeoutMillis))
                .toList();
        Map<String, Standing> byName = new TreeMap<>();
        for (CompletableFuture<Optional<Answer>> call : calls) {
            if (call.join().orElse(null) instanceof Standing other) {
                byName.put(other.peer().name(), other);
                Stream.concat(other.allVoters(), other.settledVoters().stream())
                        .forEach(peer -> addresses.add(peer.address()));
            }
        }
        byName.put(own.peer().name(), own);
        return byName.values();
    }

    RegistryReply join(String leader, Call.Join request) {
        return call(leader, request, JOIN_MILLIS).join().orElse(null) instanceof Answer.Reply answer
                ? answer.reply()
                : new RegistryReply.Unavailable("the leader at " + leader + " did not answer");
    }

    CompletableFuture<Optional<Answer>> call(String address, Call call, long timeoutMillis) {
        CompletableFuture<Optional<Answer>> answer = new CompletableFuture<>();
        EventLoop loop = loops.next();
        loop.execute(() -> {
            CompletableFuture<Void> ready = new CompletableFuture<>();
            Connection connection = Connection.open(loop, tls, address, () -> ready.complete(null));
            connection.whenClosed(() -> answer.complete(Optional.empty()));
            var _ = ready.thenRun(() -> connection.call(call, got -> answer.complete(Optional.ofNullable(got))));
            var _ = answer.thenRunAsync(connection::close, loop);
        });
        return answer.completeOnTimeout(Optional.empty(), timeoutMillis, TimeUnit.MILLISECONDS);
    }
}
