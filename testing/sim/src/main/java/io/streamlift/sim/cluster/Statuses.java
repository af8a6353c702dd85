package io.streamlift.sim.cluster;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.RestartSafety;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Violation;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Checks P9: every status that an operator acts on is true. A status is held against what the replicas say and do, and
 * never against the reports that it was derived from. Except for "proven", which is checked all the time, the checks
 * assume that no new fault begins while they run.
 */
public final class Statuses {
    /** How long the registry may take to notice that a node has died. */
    public static final Duration LAG = Duration.ofSeconds(6);

    /** A leader that goes without a word is replaced in 1.6 s at worst, and a move that needed it is aborted as soon. */
    private static final Duration FAILOVER = Duration.ofSeconds(4);

    /** On a machine that stays up to 200 times as slow, one step of an election can take most of a second. */
    private static final Duration SLOW_FAILOVER = Duration.ofSeconds(20);

    private static final Duration RETRY = Duration.ofMillis(250);

    /** More streams are still all asked at once, but less often, or they would outrun the simulated input thread. See MassFailoverTest. */
    private static final int MAX_ASKED_PER_RETRY = 3_000;

    private static final Duration PROBE_PATIENCE = Duration.ofSeconds(3);
    private static final Duration POLL = Duration.ofMillis(20);

    private final SimulatedCluster cluster;
    private final Map<Integer, Integer> provenBoots = new HashMap<>();

    /** When the registry last heard from a node that had already died or frozen, by a message that a fault had delayed. */
    private long heardFromTheDeadNanos;

    Statuses(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Does what {@code node safe-to-restart} does, and returns at the step that gives its answer. */
    public RestartSafety checkRestart(SimNode node) {
        var probe = (RegistryReply.Probe) cluster.registry().ask(new AdminRequest.ProbePeers(node.name()));
        AdminRequest check = new AdminRequest.CheckRestart(node.name(), probe.number());
        long deadline = cluster.world().nowNanos() + PROBE_PATIENCE.toNanos();
        while (((RestartSafety) cluster.registry().ask(check)).pending()
                && cluster.world().nowNanos() < deadline) {
            cluster.runFor(POLL);
        }
        return (RestartSafety) cluster.registry().administer(check);
    }

    /** Takes the node away because of that status. Every stream that it leaves a majority of three or more must go on. */
    public void requireFailover(String status, SimNode node, Runnable takeAway) {
        Map<SimStream, NodeList> quorums = new LinkedHashMap<>();
        for (SimStream stream : cluster.streams()) {
            NodeList quorum = stream.record().quorum();
            NodeList next = stream.record().next();
            boolean shrinksOntoIt = next.size() < 3 && next.contains(node.id());
            if (quorum.size() >= 3 && quorum.contains(node.id()) && !shrinksOntoIt && !stream.needsRecovery()) {
                quorums.put(stream, quorum);
            }
        }
        takeAway.run();
        cluster.count(quorums.isEmpty() ? "failovers_of_nothing" : "failovers_when_" + status);
        // A wave may since have taken a stream to nodes that the status did not speak of.
        List<SimStream> late = notServing(List.copyOf(quorums.keySet()), FAILOVER).stream()
                .filter(stream -> stream.record().quorum().equals(quorums.get(stream)))
                .toList();
        for (SimStream stream : late) {
            boolean hasSlowMember = stream.record().quorum().stream()
                    .anyMatch(id -> id != node.id() && cluster.machineOf(id).slowdown() > 1);
            // Asking about all at once overloads machines that stay slow, which are at least 20 times so.
            if (!hasSlowMember || !notServing(List.of(stream), SLOW_FAILOVER).isEmpty()) {
                throw new Violation(
                        "P9", "%s waits for %s, though the status was \"%s\"".formatted(stream, node, status));
            }
        }
    }

    /** The operator has vouched. Every stream that has a majority without the dead node must serve in that time. */
    public void requireServingWithout(SimNode dead, Duration limit) {
        Predicate<SimStream> hasMajority = stream -> stream.record().exists()
                && !stream.needsRecovery()
                && stream.record()
                        .quorum()
                        .majority(id ->
                                id != dead.id() && !cluster.registry().view().isRetired(id));
        cluster.count("power_cuts_vouched_for");
        for (SimStream stream :
                notServing(cluster.streams().stream().filter(hasMajority).toList(), limit)) {
            if (hasMajority.test(stream)) {
                throw new Violation(
                        "progress", "%s waits for %s, though the operator has vouched".formatted(stream, dead));
            }
        }
    }

    /** Every stream that neither serves nor is lost must be counted and listed as waiting. */
    public void requireWaitingShown() {
        List<SimStream> waiting = notServing(
                cluster.streams().stream()
                        .filter(stream -> stream.record().exists() && !stream.isLost())
                        .toList(),
                LAG);
        awaitSilenceOfTheDead();
        ClusterStatus status = cluster.registry().status();
        List<Integer> cutOff = downThoughRunning(status);
        Set<SimStream> mayBeUnknown = waiting.stream()
                .filter(stream -> cutOff.stream().anyMatch(stream.record()::lists))
                .collect(Collectors.toSet());
        Set<StreamName> listed = listed(StreamCondition.WAITING);
        // One that has only just become able to serve may have missed the last attempt.
        List<SimStream> stillWaiting = notServing(waiting, FAILOVER).stream()
                .filter(stream -> !stream.isLost())
                .toList();
        long counted = status.waiting()
                + Math.min(
                        status.unknown(),
                        stillWaiting.stream().filter(mayBeUnknown::contains).count());
        for (SimStream stream : stillWaiting) {
            cluster.count("streams_shown_waiting");
            if (!listed.contains(stream.name()) || counted < stillWaiting.size()) {
                throw new Violation(
                        "P9",
                        "%s and %d more do not serve, but %d are counted as waiting, and these are listed: %s"
                                .formatted(stream, stillWaiting.size() - 1, counted, listed));
            }
        }
    }

    /** Only of their streams may the registry say that it does not know whether they serve. */
    private List<Integer> downThoughRunning(ClusterStatus status) {
        return cluster.nodes().stream()
                .filter(machine -> {
                    Life life = machine.life();
                    return life != null
                            && !life.process.isPaused()
                            && status.nodes().stream()
                                    .anyMatch(node -> node.info().id() == machine.id()
                                            && node.info().state() == NodeInfo.State.DOWN);
                })
                .map(SimNode::id)
                .toList();
    }

    /** The registry counts a node's silence from the last message that it has had, however long that was under way. */
    public void awaitSilenceOfTheDead() {
        while (heardFromTheDeadNanos > 0 && cluster.world().nowNanos() < heardFromTheDeadNanos + LAG.toNanos()) {
            cluster.runFor(POLL);
        }
    }

    void heardFrom(SimNode machine) {
        Life life = machine.life();
        if (life == null || life.process.isPaused()) {
            heardFromTheDeadNanos = cluster.world().nowNanos();
        }
    }

    /** {@link Convergence} has the same streams answer "lost", those that wait for a retired disk refuse, and all others serve. */
    void requireLostShown() {
        Set<StreamName> lost = cluster.allStreams().stream()
                .filter(SimStream::isLost)
                .map(SimStream::name)
                .collect(Collectors.toSet());
        Set<StreamName> waiting = cluster.allStreams().stream()
                .filter(stream -> stream.needsRecovery() && !stream.isLost())
                .map(SimStream::name)
                .collect(Collectors.toSet());
        ClusterStatus status = cluster.registry().status();
        if (status.lost() != lost.size()
                || status.waiting() != waiting.size()
                || !listed(StreamCondition.WAITING).equals(waiting)
                || !listed(StreamCondition.LOST).equals(lost)) {
            throw new Violation(
                    "P9",
                    "%d streams are lost and %d wait, but the status is %s"
                            .formatted(lost.size(), waiting.size(), status));
        }
    }

    /** When the registry first calls a restarted node proven, each of its replicas must say so too. */
    void committed(NodeRequest.Heartbeat beat) {
        int id = beat.disk().node();
        int boot = beat.disk().boot();
        heardFrom(cluster.machineOf(id));
        if (boot == 1
                || provenBoots.getOrDefault(id, 0) == boot
                || !cluster.registry().status().nodes().get(id - 1).proven()) {
            return;
        }
        provenBoots.put(id, boot);
        SimNode machine = cluster.machineOf(id);
        for (SimStream stream : cluster.allStreams()) {
            if (stream.record().lists(id)) {
                machine.door().inspect(stream.name(), copy -> {
                    cluster.count("proofs_checked");
                    if (!copy.waitsFor().isEmpty() && !cluster.registry().view().needsRecovery(copy.record())) {
                        throw new Violation(
                                "P9",
                                "%s is called proven, but its %s waits for %s"
                                        .formatted(machine, stream, copy.waitsFor()));
                    }
                });
            }
        }
    }

    /** Sends appends straight to the members, so that what a client makes of the faults is not part of the answer. */
    private List<SimStream> notServing(List<SimStream> streams, Duration limit) {
        Set<SimStream> left = new LinkedHashSet<>(streams);
        long deadline = cluster.world().nowNanos() + limit.toNanos();
        while (!left.isEmpty() && cluster.world().nowNanos() < deadline) {
            for (SimStream stream : left) {
                stream.record().quorum().stream().mapToObj(cluster::machineOf).forEach(member -> {
                    var _ = member.door()
                            .append(stream, stream.prepare(Request.ANY_POSITION, "status"), true)
                            .thenAccept(answer -> {
                                if (answer instanceof Response.Appended
                                        || (answer instanceof Response.Failure failure
                                                && failure.code() == ErrorCode.DELETED)) {
                                    left.remove(stream);
                                }
                            });
                });
            }
            cluster.runFor(RETRY.multipliedBy(Math.ceilDiv(left.size(), MAX_ASKED_PER_RETRY)));
        }
        return List.copyOf(left);
    }

    private Set<StreamName> listed(StreamCondition condition) {
        Set<StreamName> names = new LinkedHashSet<>();
        StreamName after = null;
        do {
            var page = (RegistryReply.Streams)
                    cluster.registry().ask(new AdminRequest.ListStreams(condition, after, 1000));
            page.streams().stream().map(StreamEntry::stream).forEach(names::add);
            after = page.resumeAfter();
        } while (after != null);
        return names;
    }
}
