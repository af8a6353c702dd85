package io.streamlift.registry.server;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.Connection;
import io.streamlift.registry.wire.MemberState;
import io.streamlift.registry.wire.Peer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Blocking calls to other members, each over a connection of its own. Only admission makes them, and rarely. */
final class MemberRpc {
    private static final long PROBE_MILLIS = 1_000;
    private static final long JOIN_MILLIS = 5_000;

    private final EventLoopGroup loops;
    private final @Nullable SslContext tls;
    private final Set<String> addresses;

    /** Only the latest is kept, since a member that waits introduces itself again and again. */
    private volatile @Nullable String introduced;

    MemberRpc(EventLoopGroup loops, @Nullable SslContext tls, List<String> seeds) {
        this.tls = tls;
        this.loops = loops;
        addresses = new LinkedHashSet<>(seeds);
    }

    /** Any thread. Has later probes ask at that address too. */
    void alsoProbe(String address) {
        introduced = address;
    }

    /** Asks the others to probe this member, whose address their logs may not have. */
    void introduce(MemberState own, Collection<MemberState> answers) {
        answers.stream()
                .filter(other -> other.hasData() && !other.isSameProcessAs(own))
                .map(other -> call(other.peer().address(), new Call.Introduce(own.peer()), PROBE_MILLIS))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Makes this leader known at every address where it has no follower, and does not wait. Another registry ignores the call. */
    void announce(MemberState own, Predicate<Peer> follows) {
        for (String address : addresses) {
            if (own.allVoters()
                    .filter(follows)
                    .noneMatch(voter -> voter.address().equals(address))) {
                var _ = call(address, new Call.Claim(own.group(), own.peer(), 0), PROBE_MILLIS);
            }
        }
    }

    /** The standing of every process that answers in time, this one's among them. Two may have one name, or even one id. */
    Collection<MemberState> probe(MemberState own) {
        return probe(own, PROBE_MILLIS);
    }

    Collection<MemberState> probe(MemberState own, long timeoutMillis) {
        Stream.concat(own.allVoters(), own.settledVoters().stream()).forEach(peer -> addresses.add(peer.address()));
        List<CompletableFuture<Optional<Answer>>> calls = Stream.concat(
                        addresses.stream(), Stream.ofNullable(introduced))
                .distinct()
                .map(address -> call(address, new Call.Probe(), timeoutMillis))
                .toList();
        List<MemberState> answers = new ArrayList<>(List.of(own));
        for (CompletableFuture<Optional<Answer>> call : calls) {
            if (call.join().orElse(null) instanceof MemberState other
                    && answers.stream().noneMatch(other::isSameProcessAs)) {
                answers.add(other);
                Stream.concat(other.allVoters(), other.settledVoters().stream())
                        .forEach(peer -> addresses.add(peer.address()));
            }
        }
        answers.sort(Comparator.comparing(answer -> answer.peer().id()));
        return answers;
    }

    /** Whether that member has the command, in its log or its snapshot. Empty if it does not say. */
    Optional<Boolean> holds(Peer other, RegistryMark mark) {
        WireWriter out = new WireWriter();
        mark.write(out);
        return call(other.address(), new Call.Raft(other.id(), Call.Raft.Kind.HOLDS, out.toByteArray()), JOIN_MILLIS)
                                .join()
                                .orElse(null)
                        instanceof Answer.Raft reply
                ? Optional.of(Arrays.equals(reply.payload(), new byte[] {1}))
                : Optional.empty();
    }

    /** Makes that call to each of the members. Those that do not answer are left out. */
    Map<MemberState, Answer.Claims> claim(Collection<MemberState> others, Call.Claim claim) {
        Map<MemberState, CompletableFuture<Optional<Answer>>> calls = new HashMap<>();
        others.forEach(other -> calls.put(other, call(other.peer().address(), claim, PROBE_MILLIS)));
        Map<MemberState, Answer.Claims> answers = new HashMap<>();
        calls.forEach((other, call) -> {
            if (call.join().orElse(null) instanceof Answer.Claims claims) {
                answers.put(other, claims);
            }
        });
        return answers;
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
