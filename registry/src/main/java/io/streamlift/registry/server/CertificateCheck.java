package io.streamlift.registry.server;

import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.ClusterStatus.MemberStatus;
import io.streamlift.protocol.registry.ClusterStatus.NodeStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Certificates;
import io.streamlift.protocol.registry.RegistryReply.Cluster;
import io.streamlift.protocol.registry.RegistryReply.RestartSafety;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.registry.ServerCertificate;
import io.streamlift.protocol.tls.Role;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Brings expired certificates into the statuses. A server with one keeps its open connections, and so looks well, but nobody can
 * connect to it anew: a node that restarts cannot rejoin, and a failover may not complete.
 *
 * <p>This is outside the state machine, which knows neither the members nor whether the cluster is still secured.
 *
 * @param registry answers a query as it would without this check
 */
record CertificateCheck(boolean secured, Function<RegistryRequest, CompletableFuture<RegistryReply>> registry) {
    private static final int NAMED = 5;

    CompletableFuture<RegistryReply> amend(RegistryReply reply) {
        return switch (reply) {
            case Certificates reported ->
                after(
                        new AdminRequest.Status(),
                        Cluster.class,
                        cluster -> ofPresentServers(reported, cluster.status()));
            case Cluster(ClusterStatus status)
            when secured ->
                after(
                        new AdminRequest.ListCertificates(),
                        Certificates.class,
                        reported -> markExpired(status, reported));
            case RestartSafety safety
            when secured ->
                registry.apply(new AdminRequest.ListCertificates())
                        .thenCompose(answer -> answer instanceof Certificates reported
                                ? judge(safety, reported)
                                : CompletableFuture.completedFuture(answer));
            default -> CompletableFuture.completedFuture(reply);
        };
    }

    private Certificates ofPresentServers(Certificates reported, ClusterStatus status) {
        Predicate<ServerCertificate> present =
                heldBy(status, node -> node.info().state() != NodeInfo.State.RETIRED, _ -> true);
        return new Certificates(
                reported.nowMillis(),
                secured ? reported.certificates().stream().filter(present).toList() : List.of());
    }

    private static Cluster markExpired(ClusterStatus status, Certificates reported) {
        Set<String> nodes = expiredNames(reported, Role.NODE);
        Set<String> members = expiredNames(reported, Role.REGISTRY);
        return new Cluster(status.withUnreachable(nodes::contains, members::contains));
    }

    private static Set<String> expiredNames(Certificates reported, Role role) {
        return reported.expired().stream()
                .filter(certificate -> certificate.role() == role)
                .map(ServerCertificate::name)
                .collect(Collectors.toSet());
    }

    /** A server that is down is left out: the verdict does not count on it, and it cannot start with that certificate. */
    private CompletableFuture<RegistryReply> judge(RestartSafety safety, Certificates reported) {
        if (reported.expired().isEmpty()) {
            return CompletableFuture.completedFuture(safety);
        }
        return after(new AdminRequest.Status(), Cluster.class, cluster -> {
            List<String> names = reported.expired().stream()
                    .filter(heldBy(
                            cluster.status(), node -> node.info().state() == NodeInfo.State.UP, MemberStatus::up))
                    .map(ServerCertificate::name)
                    .toList();
            return names.isEmpty() ? safety : unsafe(safety, names);
        });
    }

    /** Clients take a verdict for safe unless it has a stream at risk. */
    private static RestartSafety unsafe(RestartSafety safety, List<String> names) {
        String some = names.stream().limit(NAMED).collect(Collectors.joining(", "))
                + (names.size() > NAMED ? " and " + (names.size() - NAMED) + " more" : "");
        return new RestartSafety(
                false,
                safety.unreplicated(),
                Math.max(1, safety.atRisk()),
                safety.takesUnreplicated(),
                "The certificate of " + some + " has expired, so a node that restarts may not rejoin."
                        + " Renew it with 'certs add --renew', which needs no restart.");
    }

    private static Predicate<ServerCertificate> heldBy(
            ClusterStatus status, Predicate<NodeStatus> nodes, Predicate<MemberStatus> members) {
        Set<String> nodeNames = status.nodes().stream()
                .filter(nodes)
                .map(node -> node.info().name())
                .collect(Collectors.toSet());
        Set<String> memberNames = status.members().stream()
                .filter(members)
                .map(MemberStatus::name)
                .collect(Collectors.toSet());
        return certificate -> (certificate.role() == Role.NODE ? nodeNames : memberNames).contains(certificate.name());
    }

    /** Any other kind of answer, such as {@code Unavailable}, is passed on. */
    private <R> CompletableFuture<RegistryReply> after(
            AdminRequest query, Class<R> kind, Function<R, RegistryReply> then) {
        return registry.apply(query)
                .thenApply(answer -> kind.isInstance(answer) ? then.apply(kind.cast(answer)) : answer);
    }
}
