package io.streamlift.registry.server;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus.MemberStatus;
import io.streamlift.protocol.registry.ClusterVersions;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Done;
import io.streamlift.protocol.registry.RegistryReply.Rejected;
import io.streamlift.protocol.registry.RegistryReply.Unavailable;
import io.streamlift.registry.raft.RaftDivision;
import io.streamlift.registry.raft.ReplicatedRegistry;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.Peer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's side of members joining and leaving, one change at a time. */
final class MembershipChanges {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipChanges.class);

    private final ReplicatedRegistry registry;
    private final RaftDivision raft;
    private final Peer self;
    private final RaftConnections raftConnections;
    private final Set<String> namesToInvite;
    private final AtomicBoolean busy = new AtomicBoolean();

    MembershipChanges(
            ReplicatedRegistry registry, Peer self, RaftConnections raftConnections, Set<String> namesToInvite) {
        this.namesToInvite = namesToInvite;
        this.raftConnections = raftConnections;
        this.registry = registry;
        this.self = self;
        raft = registry.raft();
    }

    /**
     * The voters, then those that may join but have not. An operator stops the next member once all are up, so a voter is
     * up only if it answers now that it has caught up, and flushes the entry at that index, which was written after the
     * question. That the leader has heard from it lately shows none of this.
     */
    CompletableFuture<List<MemberStatus>> statuses(long index) {
        Map<String, CompletableFuture<MemberStatus>> byName = new TreeMap<>();
        for (String name : registry.invitedMembers()) {
            byName.put(name, CompletableFuture.completedFuture(new MemberStatus(name, "", false, false)));
        }
        for (Peer peer : raft.voters()) {
            boolean leads = peer.id().equals(self.id());
            CompletableFuture<Boolean> up = leads || !raft.hears(peer)
                    ? CompletableFuture.completedFuture(leads)
                    : raftConnections.serves(peer.address(), requireNonNull(registry.cluster()));
            byName.put(
                    peer.name(),
                    up.thenCompose(serves ->
                                    serves ? raft.flushes(peer, index) : CompletableFuture.completedFuture(false))
                            .thenApply(isUp -> new MemberStatus(peer.name(), peer.address(), leads, isUp)));
        }
        return CompletableFuture.allOf(byName.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(_ ->
                        byName.values().stream().map(CompletableFuture::join).toList());
    }

    /** Adds the members, as they answer now. One that has no vote, or is silent, may have any build. */
    CompletableFuture<ClusterVersions> withMembers(ClusterVersions versions) {
        Map<String, CompletableFuture<VersionRange>> byName = new TreeMap<>();
        registry.invitedMembers()
                .forEach(name -> byName.put(name, CompletableFuture.completedFuture(VersionRange.UNKNOWN)));
        for (Peer peer : raft.voters()) {
            byName.put(
                    peer.name(),
                    peer.id().equals(self.id())
                            ? CompletableFuture.completedFuture(ClusterVersion.SERVED)
                            : raftConnections.versionsOf(peer));
        }
        return CompletableFuture.allOf(byName.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> versions.withMembers(byName.entrySet().stream()
                        .map(member -> new ClusterVersions.Server(
                                member.getKey(), member.getValue().join()))
                        .toList()));
    }

    /**
     * Logs the request only if every member serves the version. A member that goes back just after its answer stops at that command.
     * {@code asSent} serves the request with its ticket, if it has one.
     */
    CompletableFuture<RegistryReply> finalizeVersion(
            AdminRequest.FinalizeVersion request, Supplier<CompletableFuture<RegistryReply>> asSent) {
        if (request.version() <= registry.clusterVersion()) {
            return asSent.get();
        }
        return withMembers(new ClusterVersions(0, List.of(), List.of())).thenCompose(members -> {
            String obstacle = members.obstacleTo(request.version());
            return obstacle == null ? asSent.get() : reply(new Rejected(obstacle));
        });
    }

    CompletableFuture<RegistryReply> join(Call.Join request) {
        Peer peer = request.peer();
        return alone(() -> {
            List<Peer> voters = raft.voters();
            if (!request.group().equals(raft.group()) || !isKnown(peer.name(), voters)) {
                return reply(new Rejected(
                        "'" + peer.name() + "' is not a member of this registry; an operator must add it first"));
            }
            if (voters.stream()
                    .anyMatch(other -> other.address().equals(peer.address())
                            && !other.name().equals(peer.name()))) {
                return reply(
                        new Rejected("another member has the address " + peer.address() + "; remove that one first"));
            }
            List<Peer> namesakes = voters.stream()
                    .filter(other -> other.name().equals(peer.name()) && !other.equals(peer))
                    .toList();
            if (namesakes.stream()
                    .anyMatch(other -> other.equals(self)
                            || (raft.hears(other) && !other.address().equals(peer.address())))) {
                return reply(new Unavailable("a member named '" + peer.name() + "' is running at "
                        + namesakes.getFirst().address()));
            }
            if (!namesakes.isEmpty() && request.listening()) {
                return reply(new Rejected("another process has joined as '" + peer.name() + "' meanwhile"));
            }
            // Stored first, so that the name is still let in if it crashes between its two memberships. Committing
            // that also shows that this member leads, and that the voters it has just read are not from an old term.
            return registry.serve(new AdminRequest.AddMember(peer.name())).thenComposeAsync(invited -> {
                if (!(invited instanceof Done)) {
                    return reply(invited);
                }
                Stream<Peer> staying = voters.stream().filter(other -> !namesakes.contains(other));
                return change(
                        voters,
                        Stream.concat(staying, request.listening() ? Stream.of(peer) : Stream.empty())
                                .distinct()
                                .toList(),
                        invited);
            });
        });
    }

    /** {@code asSent} is the request with its ticket, if it has one. */
    CompletableFuture<RegistryReply> remove(AdminRequest.RemoveMember request, AdminRequest asSent) {
        return alone(() -> {
            List<Peer> voters = raft.voters();
            if (!isKnown(request.name(), voters)) {
                // The answer to a leader's own removal is easily lost.
                return reply(registry.earlierAnswerTo(asSent)
                        .orElseGet(() -> new Rejected("there is no registry member named '" + request.name() + "'")));
            }
            List<Peer> staying = voters.stream()
                    .filter(peer -> !peer.name().equals(request.name()))
                    .toList();
            if (!isMajorityUp(staying)) {
                return reply(new Rejected(
                        "without '" + request.name() + "', too few members would be up to form a majority"));
            }
            List<String> absent = registry.invitedMembers().stream()
                    .filter(name ->
                            voters.stream().noneMatch(peer -> peer.name().equals(name)))
                    .toList();
            if (voters.size() == 2 && staying.size() == 1 && !absent.isEmpty()) {
                return reply(new Rejected("without '" + request.name()
                        + "' one voter would be left; first start or remove " + String.join(", ", absent)));
            }
            // A late copy is told "done" too, though the member may have been added again since.
            return registry.serve(asSent)
                    .thenComposeAsync(done ->
                            done instanceof Done && !registry.invitedMembers().contains(request.name())
                                    ? change(voters, staying, done)
                                    : reply(done));
        });
    }

    /**
     * Takes the vote from a member that has long been silent, so that the others can restart without hearing from it.
     * It stays invited, and joins again by itself. Two voters always remain, since one could not tell an old disk.
     */
    void suspendSilent(long silentMillis) {
        List<Peer> voters = raft.voters();
        Optional<Peer> silent = voters.stream()
                .filter(peer -> raft.silentMillis(peer) > silentMillis)
                .findFirst();
        List<Peer> staying = voters.stream()
                .filter(peer -> !silent.equals(Optional.of(peer)))
                .toList();
        if (silent.isEmpty() || staying.size() < 2 || !isMajorityUp(staying)) {
            return;
        }
        String name = silent.get().name();
        var _ = alone(() -> {
            if (!raft.voters().equals(voters)) {
                // It may have just been removed, and must not be invited again.
                return reply(new Unavailable("the voters have changed"));
            }
            return registry.serve(new AdminRequest.AddMember(name)).thenComposeAsync(invited -> {
                if (!(invited instanceof Done)) {
                    return reply(invited);
                }
                LOG.warn("member '{}' is silent, and loses its vote until it is back", name);
                return change(voters, staying, invited);
            });
        });
    }

    /** Voters that were dropped on the operator's word count as suspended: they show as down, and may join again. */
    void inviteFormerVoters() {
        namesToInvite.stream().findAny().ifPresent(name -> {
            var _ = alone(() -> registry.serve(new AdminRequest.AddMember(name)).thenApply(invited -> {
                if (!(invited instanceof Unavailable)) {
                    namesToInvite.remove(name);
                }
                return invited;
            }));
        });
    }

    private boolean isMajorityUp(List<Peer> voters) {
        return 2 * voters.stream().filter(raft::hears).count() > voters.size();
    }

    private CompletableFuture<RegistryReply> change(List<Peer> voters, List<Peer> next, RegistryReply done) {
        next.stream()
                .filter(peer -> !voters.contains(peer))
                .forEach(peer -> LOG.info("member '{}' is being caught up, and has no vote until then", peer.name()));
        return raft.setVoters(voters, next).thenApply(_ -> {
            if (!next.equals(voters)) {
                LOG.info(
                        "the registry's voters are now {}",
                        next.stream().map(Peer::id).toList());
            }
            return done;
        });
    }

    private boolean isKnown(String name, List<Peer> voters) {
        return voters.stream().anyMatch(peer -> peer.name().equals(name))
                || namesToInvite.contains(name)
                || registry.invitedMembers().contains(name);
    }

    private CompletableFuture<RegistryReply> alone(Supplier<CompletableFuture<RegistryReply>> change) {
        if (!busy.compareAndSet(false, true)) {
            return reply(new Unavailable("a change of the registry's members is under way"));
        }
        return CompletableFuture.completedFuture(change)
                .thenComposeAsync(Supplier::get)
                .whenComplete((_, _) -> busy.set(false));
    }

    private static CompletableFuture<RegistryReply> reply(RegistryReply reply) {
        return CompletableFuture.completedFuture(reply);
    }
}
