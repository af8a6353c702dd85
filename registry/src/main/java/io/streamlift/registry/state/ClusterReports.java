package io.streamlift.registry.state;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest.ListStreams;
import io.streamlift.protocol.registry.AdminRequest.ListStreamsOn;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.ClusterStatus.NodeStatus;
import io.streamlift.protocol.registry.RegistryReply.Cluster;
import io.streamlift.protocol.registry.RegistryReply.RestartSafety;
import io.streamlift.protocol.registry.RegistryReply.Streams;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.Globals;
import io.streamlift.registry.table.NameRange;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** An operator's questions about the cluster, answered from the census wherever possible. */
final class ClusterReports {
    private final Tables tables;
    private final NodeTable nodes;

    ClusterReports(Tables tables) {
        this.tables = tables;
        nodes = tables.nodes;
    }

    /** Without the registry's members, which only the server knows. */
    Cluster status() {
        long[] replicas = new long[nodes.all().size() + 1];
        long[] leads = new long[replicas.length];
        long[] byFactor = new long[Limits.MAX_FACTOR];
        tables.census.forEach((shape, count) -> {
            shape.nodes().stream().forEach(id -> replicas[id] += count);
            leads[shape.quorum().get(0)] += count;
            byFactor[shape.quorum().size() - 1] += count;
        });
        List<NodeStatus> statuses = nodes.all().stream()
                .map(node -> new NodeStatus(
                        node.info,
                        node.draining,
                        node.proven,
                        replicas[node.id()],
                        leads[node.id()],
                        node.toDrop,
                        node.usedBytes,
                        node.freeBytes))
                .toList();
        Globals globals = tables.globals;
        return new Cluster(new ClusterStatus(
                globals.cluster,
                globals.defaultFactor,
                globals.graceMillis,
                statuses,
                List.of(),
                Arrays.stream(byFactor).boxed().toList(),
                count(StreamCondition.MOVING),
                count(StreamCondition.DEGRADED),
                count(StreamCondition.WAITING),
                count(StreamCondition.LOST)));
    }

    /** A peer that is still unproven does not count: with this node away it could form no majority. */
    RestartSafety checkRestart(String name) {
        int id = Rejection.requireNode(nodes, name).id();
        Predicate<Shape> interrupted = shape -> nodes.isUp(id)
                && shape.quorum().contains(id)
                && shape.quorum().majority(nodes::isUp)
                && !shape.quorum().majority(other -> other != id && nodes.isUp(other) && nodes.get(other).proven);
        long all = tables.census.sum(interrupted);
        long tooFewCopies =
                tables.census.sum(interrupted.and(shape -> shape.quorum().size() < 3));
        String reason = all == 0
                ? "no stream needs '" + name + "' for its majority"
                : all + " streams would wait for '" + name + "': " + tooFewCopies + " have a factor below 3, and "
                        + (all - tooFewCopies) + " have another member that is down or has only just restarted";
        return new RestartSafety(all == 0, all, reason);
    }

    Streams list(ListStreams request) {
        Rejection.require(request.limit() >= 1, "the limit must be at least 1");
        List<StreamEntry> found = new ArrayList<>();
        if (count(request.condition()) == 0) {
            return new Streams(found, null);
        }
        StreamName last = tables.records.scan(NameRange.ALL.after(request.after()), (stream, row) -> {
            if (holds(request.condition(), Shape.of(row.record()))) {
                found.add(new StreamEntry(stream, row.record()));
            }
            return found.size() < request.limit();
        });
        return new Streams(found, last);
    }

    Streams listOn(ListStreamsOn request) {
        Rejection.require(request.limit() >= 1, "the limit must be at least 1");
        Rejection.require(request.node() >= 1 && request.node() <= nodes.all().size(), "no node has that id");
        List<StreamEntry> found = new ArrayList<>();
        StreamName last = tables.records.scanNode(
                request.node(), _ -> true, NameRange.ALL.after(request.after()), (stream, row) -> {
                    found.add(new StreamEntry(stream, row.record()));
                    return found.size() < request.limit();
                });
        return new Streams(found, last);
    }

    private long count(StreamCondition condition) {
        return tables.census.sum(shape -> holds(condition, shape));
    }

    private boolean holds(StreamCondition condition, Shape shape) {
        NodeList quorum = shape.quorum();
        return switch (condition) {
            case DEGRADED -> quorum.majority(nodes::isUp) && !quorum.all(nodes::isUp);
            case WAITING -> !quorum.majority(nodes::isUp) && !nodes.isLost(quorum);
            case LOST -> nodes.isLost(quorum);
            case MOVING -> shape.isMoving() && !nodes.isLost(quorum);
        };
    }
}
