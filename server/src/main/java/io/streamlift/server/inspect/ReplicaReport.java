package io.streamlift.server.inspect;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Quorums;
import io.streamlift.protocol.cluster.StreamMode;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.StreamEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's copy of a stream, as that node tells it. From the epoch to the rank, all are null if it was not asked or did not answer.
 *
 * @param state {@code up}, {@code down}, {@code retired} or {@code unreachable}
 * @param waitsFor who must vouch for the copy, after a crash, before its vote counts
 * @param setback why the node gave up the stream's last move, or empty
 * @param lacksWitnesses whether it is the only copy, and neither the registry nor enough witnesses answer its node
 * @param takesAppends whether its node has room. What the registry knows of one that it has missed may be stale
 * @param provenLinked whether the stream has just answered a read, though its members report broken links
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ReplicaReport(
        String node,
        String role,
        String state,
        @Nullable Integer epoch,
        @Nullable Long committedEnd,
        @Nullable Long end,
        @Nullable List<String> waitsFor,
        @Nullable String setback,
        @JsonIgnore byte @Nullable [] rank,
        @JsonIgnore boolean lacksWitnesses,
        @JsonIgnore boolean takesAppends,
        @JsonIgnore boolean provenLinked) {
    public static final String HEADINGS = "NODE,ROLE,STATE,EPOCH,COMMITTED,END,WAITS FOR";

    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** A node that the registry has missed most likely does not answer. */
    private static final Duration PATIENCE_IF_DOWN = Duration.ofSeconds(1);

    private static final Duration READ_PATIENCE = Duration.ofSeconds(1);

    /** Asks each node of the record that may be running, all at once. */
    public static CompletableFuture<List<ReplicaReport>> inspectAll(
            StreamliftClient client, ClusterStatus status, StreamEntry stream) {
        return inspectAll(client, status, stream, PATIENCE);
    }

    /** The same, but waiting no longer than that. */
    public static CompletableFuture<List<ReplicaReport>> inspectAll(
            StreamliftClient client, ClusterStatus status, StreamEntry stream, Duration most) {
        long begunNanos = System.nanoTime();
        List<CompletableFuture<ReplicaReport>> replicas = stream.record().nodes().stream()
                .mapToObj(node -> inspect(client, status, stream, node, most))
                .toList();
        return CompletableFuture.allOf(replicas.toArray(new CompletableFuture<?>[0]))
                .thenApply(_ -> replicas.stream().map(CompletableFuture::join).toList())
                .thenCompose(reports ->
                        tryLinks(client, status, stream, reports, most.minusNanos(System.nanoTime() - begunNanos)));
    }

    /**
     * A node reports a peer that any of its loops has lost, but each loop has links of its own. So a stream that only such reports
     * speak against is asked itself, by a read, which its leader confirms with a majority.
     */
    private static CompletableFuture<List<ReplicaReport>> tryLinks(
            StreamliftClient client,
            ClusterStatus status,
            StreamEntry stream,
            List<ReplicaReport> reports,
            Duration left) {
        List<ReplicaReport> linked =
                reports.stream().map(ReplicaReport::asLinked).toList();
        if (left.toMillis() <= 0
                || awaited(status, stream.record(), reports).isEmpty()
                || !awaited(status, stream.record(), linked).isEmpty()) {
            return CompletableFuture.completedFuture(reports);
        }
        return client.withDeadline(READ_PATIENCE.compareTo(left) < 0 ? READ_PATIENCE : left)
                .retention(stream.stream().toString())
                .get()
                .handle((_, failure) -> failure == null ? linked : reports);
    }

    private ReplicaReport asLinked() {
        return new ReplicaReport(
                node,
                role,
                state,
                epoch,
                committedEnd,
                end,
                waitsFor,
                setback,
                rank,
                lacksWitnesses,
                takesAppends,
                true);
    }

    /** What a node has answered. Its role is {@code member} or {@code sync}, unless it says that it leads. */
    public static ReplicaReport of(ClusterStatus status, NodeInfo node, String role, Response.Inspected copy) {
        return new ReplicaReport(
                node.name(),
                copy.leading() ? "leader" : role,
                node.state().name().toLowerCase(Locale.ROOT),
                copy.record().epoch(),
                copy.committedEnd(),
                copy.end(),
                names(status, copy.waitsFor()),
                copy.setback(),
                copy.rank(),
                copy.lacksWitnesses(),
                copy.takesAppends(),
                false);
    }

    /** Adds to the registry's explanation what only the nodes know. */
    public static String explain(String fromRegistry, StreamRecord record, List<ReplicaReport> replicas) {
        List<String> reasons = new ArrayList<>(List.of(fromRegistry));
        halfRestoredEnd(record, replicas)
                .ifPresent(end -> reasons.addFirst("its restore has only reached position " + end
                        + ", so it takes no appends: let `streamlift backup restore` end or run it again,"
                        + " or give up its other events with `streamlift stream confirm-reset --give-up-restore`"));
        for (ReplicaReport replica : replicas) {
            if (replica.state.equals("unreachable")) {
                reasons.add(replica.node + " does not answer");
            }
            if (replica.waitsFor != null && !replica.waitsFor.isEmpty()) {
                reasons.add(replica.node + " has crashed, and waits for " + String.join(", ", replica.waitsFor)
                        + " to vouch for it, or for `streamlift cluster vouch`");
            }
            if (replica.lacksWitnesses) {
                reasons.add(replica.node + " lacks the word of enough of its witnesses");
            }
            if (replica.setback != null && !replica.setback.isEmpty()) {
                reasons.add("on " + replica.node + ", " + replica.setback);
            }
        }
        return String.join("; ", reasons);
    }

    /** Whether the stream waits for a restore, or for the nodes that {@link #awaited} names. */
    public static boolean waits(ClusterStatus status, StreamRecord record, List<ReplicaReport> replicas) {
        return halfRestoredEnd(record, replicas).isPresent()
                || !awaited(status, record, replicas).isEmpty();
    }

    /** Where the stream ends, if that is before the end of its restore. */
    private static Optional<Long> halfRestoredEnd(StreamRecord record, List<ReplicaReport> replicas) {
        return replicas.stream()
                .flatMap(replica -> Stream.ofNullable(replica.end))
                .reduce(Math::max)
                .map(end -> Math.max(end, record.retention().firstPosition()))
                .filter(end -> record.recovery().modeAt(end) instanceof StreamMode.Restoring);
    }

    /**
     * The nodes that a stream waits for, or none if it can serve. The registry can only say that it may be waiting.
     *
     * @param replicas as {@link #inspectAll} gave them
     */
    public static List<String> awaited(ClusterStatus status, StreamRecord record, List<ReplicaReport> replicas) {
        NodeList members = record.quorum().filter(id -> infoOf(status, id).state() != NodeInfo.State.RETIRED);
        List<String> neededDisks = names(status, record.quorum().filter(id -> !members.contains(id))).stream()
                .filter(name -> replicas.stream()
                        .anyMatch(replica -> replica.waitsFor != null && replica.waitsFor.contains(name)))
                .sorted()
                .toList();
        if (!neededDisks.isEmpty()) {
            return neededDisks;
        }
        Map<Integer, NodeList> needs = new HashMap<>();
        for (int i = 0; i < record.factor(); i++) {
            List<String> waitsFor = replicas.get(i).waitsFor;
            if (waitsFor != null) {
                needs.put(
                        record.quorum().get(i),
                        members.filter(
                                id -> waitsFor.contains(infoOf(status, id).name())));
            }
        }
        IntFunction<NodeList> unreachable = id -> replicas.getFirst().provenLinked
                ? NodeList.EMPTY
                : status.nodes().get(id - 1).unreachable();
        List<String> ownerWaitsFor = replicas.getFirst().waitsFor;
        if (record.factor() == 1 && ownerWaitsFor != null) {
            // A lone owner that has crashed in mid-move asks its sync nodes before it serves.
            NodeList silent = record.next()
                    .filter(id -> ownerWaitsFor.contains(infoOf(status, id).name())
                            && unreachable.apply(record.quorum().get(0)).contains(id));
            if (!silent.isEmpty()) {
                return names(status, silent).stream().sorted().toList();
            }
        }
        IntPredicate takesAppends = id -> infoOf(status, id).state() == NodeInfo.State.UP
                ? status.nodes().get(id - 1).takesAppends()
                : replicas.stream()
                        .anyMatch(replica -> replica.takesAppends
                                && replica.node.equals(infoOf(status, id).name()));
        IntPredicate refusesAppends = id -> needs.containsKey(id)
                && (!takesAppends.test(id)
                        || (record.factor() == 1
                                && (replicas.getFirst().lacksWitnesses
                                        || status.nodes().get(id - 1).lacksWitnesses())));
        if (record.quorum().majority(id -> needs.containsKey(id) && !refusesAppends.test(id))
                && Quorums.canServe(
                        record.quorum(),
                        needs::containsKey,
                        unreachable,
                        id -> needs.getOrDefault(id, NodeList.EMPTY))) {
            return List.of();
        }
        NodeList absent = members.filter(id -> !needs.containsKey(id)
                || refusesAppends.test(id)
                || needs.keySet().stream()
                        .anyMatch(peer -> unreachable.apply(peer).contains(id)));
        return names(status, absent).stream().sorted().toList();
    }

    /**
     * The word for a stream that is not known to serve: "unreachable" if too few of its members have answered to tell, and otherwise
     * "waiting".
     */
    public static String waitingOrUnreachable(ClusterStatus status, StreamRecord record, List<ReplicaReport> replicas) {
        long answered = replicas.stream()
                .limit(record.factor())
                .filter(replica -> replica.epoch != null)
                .count();
        return 2 * answered > record.factor() || status.needsRecovery(record.quorum()) ? "waiting" : "unreachable";
    }

    public static List<String> names(ClusterStatus status, NodeList nodes) {
        return nodes.stream().mapToObj(id -> infoOf(status, id).name()).toList();
    }

    public static NodeInfo infoOf(ClusterStatus status, int id) {
        return id <= status.nodes().size()
                ? status.nodes().get(id - 1).info()
                : new NodeInfo(id, "#" + id, "", "", "", NodeInfo.State.DOWN);
    }

    public List<?> cells() {
        return List.of(
                node,
                role,
                state,
                Objects.toString(epoch, "-"),
                Objects.toString(committedEnd, "-"),
                Objects.toString(end, "-"),
                waitsFor == null || waitsFor.isEmpty() ? "-" : String.join(",", waitsFor));
    }

    private static CompletableFuture<ReplicaReport> inspect(
            StreamliftClient client, ClusterStatus status, StreamEntry stream, int id, Duration most) {
        NodeInfo node = infoOf(status, id);
        String role = stream.record().quorum().contains(id) ? "member" : "sync";
        String state = node.state().name().toLowerCase(Locale.ROOT);
        boolean up = node.state() == NodeInfo.State.UP;
        if (!up && !isReachedByAPeer(status, node)) {
            return CompletableFuture.completedFuture(silent(node, role, state));
        }
        Duration patience = up ? PATIENCE : PATIENCE_IF_DOWN;
        return client.withDeadline(patience.compareTo(most) < 0 ? patience : most)
                .inspect(node.name(), stream.stream().toString())
                .thenApply(copy -> of(status, node, role, copy))
                .exceptionally(_ -> silent(node, role, up ? "unreachable" : state));
    }

    /**
     * A node that is cut off from the registry alone is down, and yet serves. One whose disk has stalled is down too, and
     * may answer, but its peers have given it up.
     */
    private static boolean isReachedByAPeer(ClusterStatus status, NodeInfo node) {
        return node.state() == NodeInfo.State.DOWN
                && status.nodes().stream()
                        .anyMatch(peer -> peer.info().state() == NodeInfo.State.UP
                                && !peer.unreachable().contains(node.id()));
    }

    private static ReplicaReport silent(NodeInfo node, String role, String state) {
        return new ReplicaReport(node.name(), role, state, null, null, null, null, null, null, false, false, false);
    }
}
