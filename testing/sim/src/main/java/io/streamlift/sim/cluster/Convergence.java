package io.streamlift.sim.cluster;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.sim.check.StreamHistory;
import io.streamlift.sim.world.Violation;
import io.streamlift.storage.DamagedException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What a healed cluster owes, in order. Replicas are compared before anything is read or appended, since a request would
 * wake a stream that was meant to mend by itself.
 */
final class Convergence {
    private static final Duration LIMIT = Duration.ofSeconds(90);
    private static final Duration FIRST_LOOK = Duration.ofMillis(50);
    private static final Duration SLOWEST_LOOK = Duration.ofSeconds(2);

    private final SimulatedCluster cluster;
    private final Excuses excuses;

    Convergence(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.excuses = cluster.excuses();
    }

    void require() {
        eventually(
                "progress",
                () -> unrest().or(this::unfinishedWork)
                        .or(this::differingCopies)
                        // Comparing the copies takes time, in which the registry may declare a node down.
                        .or(this::unrest)
                        .or(this::unfinishedWork));
        cluster.world().note("checker", "the cluster is at rest");
        cluster.exclusions().requireLostEventsKept();
        cluster.feed().ifPresent(SimFeed::requireNoDebt);
        excuses.clusterIsAtRest();
        List<SimStream> streams = cluster.streams().stream()
                .filter(stream -> stream.record().exists())
                .toList();
        eventually("progress", this::unspokenLoss);
        cluster.runUntil(() -> !excuses.mayReportAStaleBreak());
        cluster.statuses().requireLostShown();
        requireAppends(streams);
        requireReads(streams);
        eventually("P7", this::laggingTail);
        eventually("progress", this::forgottenCall);
        requirePassesEnd();
        cluster.durability().requireAll();
    }

    void requirePassesEnd() {
        eventually("progress", this::stuckPass);
    }

    /** Leaves the cluster alone, with no request to wake any stream, until every replica must have freed its space. */
    void requireSpace() {
        // An event that comes late is timed from its arrival.
        cluster.runFor(Duration.ofNanos(
                Math.max(0, cluster.network().lateUntilNanos() - cluster.world().nowNanos())));
        cluster.runFor(Duration.ofMillis(Limits.ID_MEMORY_MILLIS).plus(StreamHistory.CLOCK_AGREEMENT));
        eventually("P8", cluster.durability()::unreclaimed);
        cluster.durability().requireAll();
    }

    void eventually(String promise, Supplier<Optional<String>> complaint) {
        long deadline = cluster.world().nowNanos() + LIMIT.toNanos();
        long pauseMillis = FIRST_LOOK.toMillis();
        for (Optional<String> now = complaint.get(); now.isPresent(); now = complaint.get()) {
            if (cluster.world().nowNanos() > deadline) {
                throw new Violation(promise, now.get() + ", " + LIMIT.toSeconds() + " s after all faults ended");
            }
            cluster.runFor(Duration.ofMillis(pauseMillis));
            pauseMillis = Math.min(pauseMillis * 3 / 2, SLOWEST_LOOK.toMillis());
        }
    }

    private Optional<String> unrest() {
        for (SimNode node : cluster.nodes()) {
            if (!node.isServing() || cluster.registry().view().isRetired(node.id())) {
                return Optional.of(node + " does not serve");
            }
        }
        cluster.vouching().vouchIfTestimonyIsLost();
        return cluster.clients().stream()
                .filter(client -> !client.isIdle())
                .findFirst()
                .map(client -> client + " still waits for an answer");
    }

    /** A call that a node never answers makes it look busy for good, though its client has long gone elsewhere. */
    private Optional<String> forgottenCall() {
        return cluster.nodes().stream()
                .filter(node -> node.stats().getOrDefault("request_bytes", 0L) > 0)
                .findFirst()
                .map(node -> node + " still holds requests of " + node.stats().get("request_bytes") + " bytes");
    }

    /** A node runs an overdue step again, which would hide a callback that never came. A wipe may rightly take minutes: see {@link Wiping}. */
    private Optional<String> stuckPass() {
        return cluster.nodes().stream()
                .flatMap(node -> node.stats().entrySet().stream()
                        .filter(stat -> stat.getKey().equals("pass_steps_unanswered")
                                ? stat.getValue() > 0
                                : stat.getKey().endsWith("_pass_seconds")
                                        && !stat.getKey().equals(Wiping.AGE_OF_PASS)
                                        && stat.getValue() > SLOWEST_LOOK.toSeconds())
                        .map(stat -> node + " has a pass that does not end, with " + stat))
                .findFirst();
    }

    private Optional<String> unfinishedWork() {
        ClusterView view = cluster.registry().view();
        boolean someAreStuck = false;
        for (SimStream stream : cluster.allStreams()) {
            StreamRecord record = stream.record();
            Optional<String> unmended = excuses.mayBeUnreadable(stream) && !stream.needsRecovery()
                    ? cluster.otherCopies().unmended(stream)
                    : Optional.empty();
            if (unmended.isPresent()) {
                return unmended;
            }
            someAreStuck |= excuses.mayBeUnreadable(stream);
            if (isOwed(stream) && (record.isMoving() || !record.quorum().all(id -> !view.isRetired(id)))) {
                return Optional.of(stream + ": still at " + Narrator.describe(record));
            }
            if (isOwed(stream)
                    && cluster.registry().hasFifthVersion()
                    && cluster.registry().lastExclusionOf(stream).awaitsMark()) {
                return Optional.of(stream + ": the registry has not heard of a mark since the exclusion");
            }
        }
        for (ClusterStatus.NodeStatus node : cluster.registry().status().nodes()) {
            if (!node.isHealthy() || (node.info().state() != NodeInfo.State.RETIRED && hasMoreToDrop(node))) {
                return Optional.of("the registry still has " + node + ", with notes of "
                        + cluster.registry().toDrop(node.info().id()));
            }
        }
        return someAreStuck
                ? Optional.empty()
                : cluster.registry().waves().stream()
                        .filter(wave -> !wave.hasEnded())
                        .findFirst()
                        .map(wave -> "a wave has not ended: " + wave);
    }

    /** Copies of a stream that is lost or damaged are kept. Each excuses only its own note, and only if the node really has it. */
    private boolean hasMoreToDrop(ClusterStatus.NodeStatus node) {
        if (node.toDrop() == 0) {
            return false;
        }
        int id = node.info().id();
        List<SimStream> noted =
                cluster.registry().toDrop(id).stream().map(cluster::stream).toList();
        if (noted.size() != node.toDrop()
                || noted.stream()
                        .anyMatch(stream ->
                                isOwed(stream) || stream.record().quorum().contains(id))) {
            return true;
        }
        try {
            Autopsy disk = cluster.machineOf(id).disk().autopsy();
            return noted.stream().anyMatch(stream -> disk.end(stream.name()) == 0);
        } catch (DamagedException earned) {
            return false;
        }
    }

    private Optional<String> differingCopies() {
        Map<SimStream, Map<SimNode, CompletableFuture<Response.Inspected>>> copies = new LinkedHashMap<>();
        for (SimStream stream : cluster.streams()) {
            // Lost streams are asked about too, so that a node finds any damage to their states now.
            Map<SimNode, CompletableFuture<Response.Inspected>> asked = new LinkedHashMap<>();
            cluster.nodes().forEach(node -> asked.put(node, node.door().inspect(stream.name())));
            if (isOwed(stream)) {
                copies.put(stream, asked);
            }
        }
        boolean anyStaysSlow = cluster.nodes().stream().anyMatch(node -> node.slowdown() > 1);
        cluster.runFor(anyStaysSlow ? SLOWEST_LOOK : FIRST_LOOK);
        return copies.entrySet().stream()
                .flatMap(entry -> difference(entry.getKey(), entry.getValue()).stream())
                .findFirst();
    }

    private static Optional<String> difference(
            SimStream stream, Map<SimNode, CompletableFuture<Response.Inspected>> copies) {
        Set<Long> ends = new TreeSet<>();
        for (Map.Entry<SimNode, CompletableFuture<Response.Inspected>> entry : copies.entrySet()) {
            String where = stream + ": " + entry.getKey();
            if (!entry.getValue().isDone()) {
                return Optional.of(where + " does not answer an inspection");
            }
            Response.Inspected copy = entry.getValue().join();
            if (!stream.record().lists(entry.getKey().id())) {
                if (copy.end() > 0 || copy.leading()) {
                    return Optional.of(where + " is left out, but has kept its copy");
                }
            } else if (Math.max(copy.end(), stream.record().retention().firstPosition())
                    < stream.history().knownEnd()) {
                return Optional.of(
                        where + " has " + copy.end() + " of " + stream.history().knownEnd() + " events");
            } else if (!copy.waitsFor().isEmpty()) {
                return Optional.of(where + " is unproven, and waits for " + copy.waitsFor());
            } else {
                ends.add(copy.end());
            }
        }
        return ends.size() > 1 ? Optional.of(stream + ": the replicas end at " + ends) : Optional.empty();
    }

    /** Each node is asked at its door, where no dead connection can turn "lost" into "unknown". */
    private Optional<String> unspokenLoss() {
        Map<String, CompletableFuture<Boolean>> answers = new LinkedHashMap<>();
        for (SimStream stream : cluster.streams()) {
            if (stream.needsRecovery()) {
                ErrorCode due = stream.isLost() ? ErrorCode.LOST : ErrorCode.REFUSED;
                cluster.nodes()
                        .forEach(node -> answers.put(
                                stream + ": " + node + " does not answer " + due,
                                node.door()
                                        .append(stream, stream.prepare(Request.ANY_POSITION, "lost"), true)
                                        .thenApply(answer -> answer instanceof Response.Failure failure
                                                && (failure.code() == ErrorCode.DELETED
                                                        || (failure.code() == due
                                                                && failure.message()
                                                                        .contains("stream recover"))))));
            }
        }
        cluster.runFor(answers.isEmpty() ? Duration.ZERO : SLOWEST_LOOK);
        return answers.entrySet().stream()
                .filter(answer -> !answer.getValue().getNow(false))
                .findFirst()
                .map(Map.Entry::getKey);
    }

    private void requireAppends(List<SimStream> streams) {
        List<CompletableFuture<SimClient.Outcome>> outcomes =
                streams.stream().map(stream -> stream.append("healed")).toList();
        for (int i = 0; i < streams.size(); i++) {
            SimStream stream = streams.get(i);
            SimClient.Outcome outcome = cluster.await(outcomes.get(i));
            // An attempt on a connection that turns out to be dead leaves a doubt, which outranks "lost" and "deleted".
            for (int left = cluster.nodes().size();
                    left > 0 && (stream.needsRecovery() || stream.isDeleted()) && outcome == SimClient.Outcome.UNKNOWN;
                    left--) {
                outcome = cluster.await(stream.append("healed"));
            }
            if (stream.needsRecovery() && !stream.isLost() && !excuses.mayWaitForARetiredDisk(stream)) {
                throw new Violation("progress", stream + ": it waits for a recovery, though a majority has its disks");
            }
            SimClient.Outcome due = stream.isLost()
                    ? SimClient.Outcome.LOST
                    : stream.needsRecovery() ? SimClient.Outcome.REFUSED : SimClient.Outcome.STORED;
            boolean deleted = outcome == SimClient.Outcome.DELETED;
            if (outcome != due && !deleted && !excuses.mayBeUnreadable(stream)) {
                throw new Violation(
                        "progress", stream + ": an append to the healed cluster ended " + outcome + ", not " + due);
            }
        }
    }

    private void requireReads(List<SimStream> streams) {
        for (SimStream stream : streams) {
            Optional<List<String>> events = stream.tryReadAll();
            if (stream.needsRecovery()) {
                cluster.count("lost_streams");
                if (events.isPresent()) {
                    throw new Violation("P5", stream + ": a lost stream was read");
                }
            } else if (stream.isDeleted()) {
                cluster.count("deleted_streams");
            } else if (events.isPresent()) {
                stream.history()
                        .endsAt(
                                stream.record().retention().keepsEverything()
                                        ? events.get().size()
                                        : stream.retainAndAwait(RetentionChange.NONE)
                                                .nextPosition());
            } else if (!excuses.mayBeUnreadable(stream)) {
                throw new Violation("progress", stream + ": cannot be read in the healed cluster");
            }
        }
    }

    private Optional<String> laggingTail() {
        List<SimTail> owed = cluster.clients().stream()
                .flatMap(client -> client.tails().stream())
                .filter(tail -> isOwed(tail.stream()))
                .toList();
        owed.forEach(SimTail::reopenIfToldLost);
        return owed.stream()
                .filter(tail -> tail.stream().isDeleted()
                        || tail.nextPosition() < tail.stream().history().knownEnd()
                        || tail.isOwedATruncation())
                .findFirst()
                .map(tail -> tail.stream() + ": a tail is still at " + tail.nextPosition()
                        + ", and has heard of a truncation before " + tail.firstKept());
    }

    private boolean isOwed(SimStream stream) {
        return !stream.needsRecovery() && !excuses.mayBeUnreadable(stream);
    }
}
