package io.streamlift.registry.state;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest.ListByPrefix;
import io.streamlift.protocol.registry.AdminRequest.ListStreams;
import io.streamlift.protocol.registry.AdminRequest.ListStreamsOn;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.ClusterStatus.NodeStatus;
import io.streamlift.protocol.registry.Readiness;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Cluster;
import io.streamlift.protocol.registry.RegistryReply.Done;
import io.streamlift.protocol.registry.RegistryReply.Streams;
import io.streamlift.protocol.registry.RegistryReply.Unreachable;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.nodes.Availability;
import io.streamlift.registry.nodes.NodeClocks;
import io.streamlift.registry.table.Globals;
import io.streamlift.registry.table.NameRange;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import io.streamlift.registry.work.Waves;
import io.streamlift.registry.work.Zones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** An operator's questions about the cluster, answered from the census wherever possible. */
final class ClusterReports {
    private final Tables tables;
    private final NodeTable nodes;
    private final Waves waves;
    private final NodeClocks clocks;

    ClusterReports(Tables tables, Waves waves, NodeClocks clocks) {
        this.waves = waves;
        this.clocks = clocks;
        this.tables = tables;
        nodes = tables.nodes;
    }

    /** Without the registry's members, which only the server knows. */
    Cluster status() {
        Availability availability = new Availability(nodes, tables.census);
        long[] replicas = new long[nodes.all().size() + 1];
        long[] leads = new long[replicas.length];
        long[] byFactor = new long[Limits.MAX_FACTOR];
        tables.census.forEach((shape, count) -> {
            shape.nodes().stream().forEach(id -> replicas[id] += count);
            leads[shape.quorum().get(0)] += count;
            byFactor[shape.quorum().size() - 1] += count;
        });
        IntPredicate farOff = clocks.farOff();
        List<NodeStatus> statuses = nodes.all().stream()
                .map(node -> new NodeStatus(
                        node.info,
                        NodeStatus.fingerprintOf(node.token),
                        node.draining,
                        availability.of(node.id()) == Readiness.READY && farOff.test(node.id())
                                ? Readiness.WRONG_CLOCK
                                : availability.of(node.id()),
                        node.health.takesAppends(),
                        node.lacksWitnesses(),
                        node.health.unreachable(),
                        node.unvouched,
                        node.lossViewVersion,
                        replicas[node.id()],
                        leads[node.id()],
                        node.toDrop,
                        node.usedBytes,
                        node.freeBytes))
                .toList();
        long unknown = availability.countUnknown();
        Globals globals = tables.globals;
        return new Cluster(new ClusterStatus(
                globals.cluster,
                globals.defaultFactor,
                globals.graceMillis,
                statuses,
                List.of(),
                Arrays.stream(byFactor).boxed().toList(),
                count(StreamCondition.MOVING, availability),
                count(StreamCondition.DEGRADED, availability),
                count(StreamCondition.WAITING, availability) - unknown,
                unknown,
                count(StreamCondition.LOST, availability)));
    }

    RegistryReply listNearlyFull() {
        return new RegistryReply.NearlyFull(NodeList.of(nodes.all().stream()
                .filter(node -> !node.isRetired() && node.health.nearlyFull())
                .mapToInt(node -> node.id())
                .toArray()));
    }

    Unreachable countUnreachable() {
        return new Unreachable(new Availability(nodes, tables.census).countUnreachable());
    }

    /** A retired node's files are counted by the node that has its directory now, if any. */
    RegistryReply countSavedCopies() {
        return new RegistryReply.SavedCopies(
                nodes.all().stream()
                        .map(node -> node.isRetired() ? 0 : node.health.savedCopies())
                        .toList(),
                nodes.all().stream()
                        .map(node -> tables.drops.countExcluded(node.id()))
                        .toList());
    }

    RegistryReply listMaintenance() {
        return new RegistryReply.Maintenance(
                nodes.all().stream()
                        .filter(NodeEntry::isInMaintenance)
                        .collect(Collectors.toMap(
                                node -> (long) node.id(),
                                node -> Math.max(1, node.maintenanceUntilMillis - tables.globals.nowMillis),
                                (one, _) -> one,
                                TreeMap::new)),
                NodeList.of(nodes.all().stream()
                        .filter(node -> node.isUp() && node.health.demoted())
                        .mapToInt(NodeEntry::id)
                        .toArray()));
    }

    RegistryReply requireReady(int node) {
        Rejection.require(nodes.exists(node) && nodes.isUp(node), "the node is not up");
        Availability availability = new Availability(nodes, tables.census);
        RegistryReply missed = availability.missedLeaders(node);
        if (missed != null) {
            return missed;
        }
        Readiness readiness = availability.ofStarting(node);
        Rejection.require(readiness == Readiness.READY, "the node is " + readiness);
        return new Done("the node is ready");
    }

    Streams list(ListStreams request) {
        Rejection.require(request.limit() >= 1, "the limit must be at least 1");
        List<StreamEntry> found = new ArrayList<>();
        Availability availability = new Availability(nodes, tables.census);
        if (count(request.condition(), availability) == 0) {
            return new Streams(found, null);
        }
        Zones zones = new Zones(nodes, waves);
        StreamName last = tables.records.scan(NameRange.ALL.after(request.after()), (stream, row) -> {
            if (holds(request.condition(), Shape.of(row), availability, zones)) {
                found.add(new StreamEntry(stream, row.record()));
            }
            return found.size() < request.limit();
        });
        return new Streams(found, last);
    }

    Streams listByPrefix(ListByPrefix request) {
        Rejection.require(
                request.limit() >= 1 && request.limit() <= ListByPrefix.MAX_LIMIT,
                "the limit must be from 1 to " + ListByPrefix.MAX_LIMIT);
        List<StreamEntry> found = new ArrayList<>();
        NameRange range = NameRange.of(Selection.ofPrefix(request.prefix())).after(request.after());
        StreamName last = tables.records.scan(range, (stream, row) -> {
            if (request.withHidden()
                    || !(stream.holdsMetadata() || row.record().retention().deleted())) {
                found.add(new StreamEntry(stream, row.record()));
            }
            return found.size() < request.limit();
        });
        return new Streams(found, last);
    }

    Streams withMetadata(List<StreamName> streams) {
        return new Streams(
                streams.stream()
                        .filter(stream -> tables.metadata.latest(stream) != null)
                        .map(stream -> new StreamEntry(
                                stream, tables.records.stored(stream).record()))
                        .toList(),
                null);
    }

    RegistryReply.BackupFacts backupFacts(List<StreamName> streams) {
        return new RegistryReply.BackupFacts(
                streams.stream()
                        .map(tables.records::stored)
                        .map(row -> Math.max(row.record().factor(), row.owedFactor()))
                        .toList(),
                clocks.laterWallMillis());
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

    private long count(StreamCondition condition, Availability availability) {
        Zones zones = new Zones(nodes, waves);
        return condition == StreamCondition.WAITING
                ? availability.countWaiting()
                : tables.census.sum(shape -> holds(condition, shape, availability, zones));
    }

    private boolean holds(StreamCondition condition, Shape shape, Availability availability, Zones zones) {
        NodeList quorum = shape.quorum();
        return switch (condition) {
            case DEGRADED ->
                quorum.majority(nodes::isUp)
                        && ((quorum.size() > 1 && !quorum.all(id -> nodes.isUsableIn(quorum, id)))
                                || shape.owedFactor() != 0
                                || quorum.count(id -> nodes.isUp(id)
                                                && nodes.get(id)
                                                                .health
                                                                .relayed()
                                                                .count(quorum::contains)
                                                        > 0)
                                        > 0
                                || zones.isCrowded(shape))
                        && !nodes.needsRecovery(quorum);
            case WAITING -> availability.isListedAsWaiting(shape);
            case LOST -> nodes.isLost(quorum);
            case MOVING -> shape.isMoving() && !nodes.needsRecovery(quorum);
        };
    }
}
