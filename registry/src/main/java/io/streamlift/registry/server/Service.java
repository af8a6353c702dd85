package io.streamlift.registry.server;

import io.streamlift.protocol.client.NeededVersion;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.registry.RequestLimits;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.registry.state.Registry;
import io.streamlift.registry.table.LeaderEpochs;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.Peer;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Answers the calls that come to this member's port. Never blocks. */
final class Service {
    private static final Answer NOT_HERE = new Answer.Directions(false, List.of());

    private final Member member;
    private final MemberRpc memberRpc;
    private final RaftConnections relays;
    private final MemberRejoin rejoin;
    private final MemberRollbackDetector rollbackDetector;
    private final ViewRation views = new ViewRation(System.nanoTime());

    /** The relays have connections of their own, so that nodes cannot hold up Raft's messages. */
    Service(
            Member member,
            MemberRpc memberRpc,
            RaftConnections relays,
            MemberRejoin rejoin,
            MemberRollbackDetector rollbackDetector) {
        this.rejoin = rejoin;
        this.rollbackDetector = rollbackDetector;
        this.relays = relays;
        this.memberRpc = memberRpc;
        this.member = member;
    }

    /** Never completes exceptionally: whatever this member cannot serve, the caller should take elsewhere. */
    CompletableFuture<Answer> answer(Call call) {
        Member.Run run = member.serving();
        return switch (call) {
            case Call.Raft message -> deliver(message);
            case Call.Numbered numbered -> rollbackDetector.answer(numbered, this::deliver);
            case Call.Ask(UUID cluster, RegistryMark _, AdminRequest.VouchForMembers(List<Long> processes))
            when mayBelongTo(cluster) ->
                CompletableFuture.completedFuture(
                        new Answer.Reply(new RegistryReply.Members(List.of(rejoin.vouch(processes)))));
            case Call.Probe _ ->
                CompletableFuture.completedFuture(Objects.requireNonNullElse(member.standing(), NOT_HERE));
            case Call.Claim claim -> CompletableFuture.completedFuture(answerClaim(claim));
            case Call.Introduce(Peer peer) -> {
                memberRpc.alsoProbe(peer.address());
                yield CompletableFuture.completedFuture(NOT_HERE);
            }
            case Call.Locate(UUID cluster)
            when run != null && serves(run, cluster) ->
                CompletableFuture.completedFuture(
                        new Answer.Directions(run.raft().isLeader(), addresses(run)));
            case Call.Ask(UUID cluster, RegistryMark seen, RegistryRequest request)
            when run != null && serves(run, cluster) && canServe(run, request) ->
                wrap(
                        run,
                        seen,
                        ask(run, seen, request)
                                .thenCompose(
                                        new CertificateCheck(member.isSecured(), query -> ask(run, seen, query))
                                                ::amend));
            case Call.Relay(Call.Ask ask)
            when run != null && serves(run, ask.cluster()) ->
                run.raft()
                        .leader()
                        .map(leader -> relays.relay(leader.address(), ask).thenApply(answer -> answer.orElse(NOT_HERE)))
                        .orElseGet(() -> answer(ask));
            case Call.Join join
            when run != null && run.raft().isLeader() ->
                wrap(run, RegistryMark.NONE, run.changes().join(join));
            default -> CompletableFuture.completedFuture(NOT_HERE);
        };
    }

    private Answer answerClaim(Call.Claim claim) {
        rejoin.heardFrom(claim);
        try {
            return member.hear(claim);
        } catch (IOException e) {
            return NOT_HERE;
        }
    }

    private CompletableFuture<Answer> deliver(Call.Raft message) {
        Member.Run run = message.kind() == Call.Raft.Kind.COPY || message.kind() == Call.Raft.Kind.HOLDS
                ? member.holding(message.to())
                : member.admittedAs(message.to());
        if (run == null) {
            return CompletableFuture.completedFuture(NOT_HERE);
        }
        return run.raft()
                .receive(message)
                .handle((reply, failure) -> failure == null ? new Answer.Raft(reply) : NOT_HERE);
    }

    /** Addresses get reused, and another cluster's heartbeats would be taken for those of our own nodes. */
    private static boolean serves(Member.Run run, UUID cluster) {
        UUID own = run.registry().cluster();
        return own != null && (cluster.equals(own) || cluster.equals(Hello.ANY_CLUSTER));
    }

    /** A member that has no snapshot learns its cluster only from a leader. */
    private boolean mayBelongTo(UUID cluster) {
        Member.Run run = member.run();
        return run == null || run.registry().cluster() == null || serves(run, cluster);
    }

    private static boolean canServe(Member.Run run, RegistryRequest request) {
        return run.raft().isLeader() || (request instanceof NodeRequest && Registry.isQuery(request));
    }

    private static CompletableFuture<RegistryReply> ask(Member.Run run, RegistryMark seen, RegistryRequest request) {
        String problem = RequestLimits.problemWith(request);
        if (problem != null) {
            return CompletableFuture.completedFuture(new RegistryReply.Rejected(problem));
        }
        RegistryReply tooEarly = NeededVersion.refusal(request, run.registry().clusterVersion());
        if (tooEarly != null) {
            return CompletableFuture.completedFuture(tooEarly);
        }
        if (request instanceof AdminRequest.Rebuild && run.registry().clusterVersion() < ClusterVersion.FOURTH) {
            return CompletableFuture.completedFuture(new RegistryReply.Rejected("this registry is in use"));
        }
        if (request instanceof AdminRequest admin && admin.unwrapped() instanceof AdminRequest.RemoveMember remove) {
            if (!run.registry().history().holds(seen)) {
                return run.registry().serve(new NodeRequest.Saw(seen));
            }
            return run.changes().remove(remove, admin);
        }
        if (request instanceof AdminRequest admin && admin.unwrapped() instanceof AdminRequest.FinalizeVersion raise) {
            return run.changes().finalizeVersion(raise, () -> run.registry().serve(request, seen));
        }
        long askedAt = run.raft().nextIndex();
        return run.registry().serve(request, seen).thenCompose(reply -> switch (reply) {
            case RegistryReply.Cluster(ClusterStatus status) ->
                run.changes()
                        .statuses(askedAt)
                        .<RegistryReply>thenApply(members -> new RegistryReply.Cluster(status.withMembers(members)));
            case RegistryReply.Versions(var versions) ->
                run.changes().withMembers(versions).<RegistryReply>thenApply(RegistryReply.Versions::new);
            default -> CompletableFuture.completedFuture(reply);
        });
    }

    private static List<String> addresses(Member.Run run) {
        return run.raft().voters().stream().map(Peer::address).toList();
    }

    /** A caller keeps its own mark unless this member holds it, or the evidence against a registry that is behind would be lost. */
    private CompletableFuture<Answer> wrap(Member.Run run, RegistryMark seen, CompletableFuture<RegistryReply> reply) {
        return reply.handle((value, failure) -> {
            LeaderEpochs history = run.registry().history();
            RegistryMark mark = history.holds(seen) ? history.latest() : RegistryMark.NONE;
            return failure == null
                    ? new Answer.Reply(
                            views.admit(value, System.nanoTime()),
                            addresses(run).hashCode(),
                            mark)
                    : NOT_HERE;
        });
    }
}
