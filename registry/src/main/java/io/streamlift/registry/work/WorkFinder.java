package io.streamlift.registry.work;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.NodeRequest.FindWork;
import io.streamlift.protocol.registry.NodeRequest.FindWorkAmong;
import io.streamlift.protocol.registry.RegistryReply.Work;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.NameRange;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Answers one {@link FindWork} or {@link FindWorkAmong}: what one job wants of one node. */
public final class WorkFinder {
    private static final int MAX_ITEMS = 4096;
    /** Each drop, and each stream asked for by name, costs a random read. */
    private static final int MAX_READS = 1024;

    private interface Choice {
        NodeList target(Targets among, StreamName stream, NodeList quorum);
    }

    /** Which streams a job moves, and where to. */
    private record Goal(NameRange range, BiPredicate<StreamName, Row> wants, Choice choice) {}

    private final Tables tables;
    private final Waves waves;
    private final int node;
    private final long job;
    private final NodeList avoid;
    private final Targets targets;
    private final Targets preferred;

    public WorkFinder(Tables tables, Waves waves, int node, long job, NodeList avoid) {
        this.tables = tables;
        this.waves = waves;
        this.node = node;
        this.job = job;
        this.avoid = avoid;
        targets = new Targets(tables.nodes);
        preferred = new Targets(tables.nodes, avoid);
    }

    /** Looks at a bounded stretch of the node's streams. */
    public Work page(@Nullable StreamName after, int limit) {
        if (job == JobBoard.DROP) {
            return drops(after, Math.clamp(limit, 1, MAX_READS));
        }
        Goal goal = goal();
        if (goal == null) {
            return new Work(List.of(), null);
        }
        int most = Math.clamp(limit, 1, MAX_ITEMS);
        List<WorkItem> items = new ArrayList<>();
        StreamName last = tables.records.scanNode(
                node, first -> !tables.nodes.isUp(first), goal.range().after(after), (stream, row) -> {
                    offer(goal, stream, row, items);
                    return items.size() < most;
                });
        return new Work(items, last);
    }

    /** Finds moves only, since nothing is gained by dropping one copy before another. */
    public Work among(List<StreamName> streams) {
        Goal goal = goal();
        List<WorkItem> items = new ArrayList<>();
        if (goal != null) {
            streams.stream().limit(MAX_READS).forEach(stream -> {
                Row row = tables.records.stored(stream);
                if (row.record().exists()) {
                    offer(goal, stream, row, items);
                }
            });
        }
        return new Work(items, null);
    }

    /** Null unless the job moves streams, and is running. */
    private @Nullable Goal goal() {
        if (job == JobBoard.REPAIR) {
            return new Goal(
                    NameRange.ALL, (_, row) -> targets.needsRepair(row.record().quorum()), Targets::forRepair);
        }
        if (job == JobBoard.FINISH) {
            return new Goal(NameRange.ALL, this::isAbandoned, (_, _, _) -> NodeList.EMPTY);
        }
        Wave wave = waves.get(job);
        if (wave == null || wave.state != WaveStatus.State.RUNNING) {
            return null;
        }
        return new Goal(
                wave.range,
                (stream, row) -> waves.isPending(wave, stream, row),
                (among, stream, quorum) -> among.forWave(wave, stream, quorum));
    }

    private void offer(Goal goal, StreamName stream, Row row, List<WorkItem> items) {
        StreamRecord record = row.record();
        if (targets.worker(record.quorum()) == node && goal.wants().test(stream, row)) {
            NodeList target = record.isMoving() ? retreatOf(record) : choose(goal.choice(), stream, record.quorum());
            if (record.isMoving() || !target.isEmpty()) {
                items.add(new WorkItem(stream, record, target));
            }
        }
    }

    /** A slow node is better than none. */
    private NodeList choose(Choice choice, StreamName stream, NodeList quorum) {
        NodeList target = choice.target(preferred, stream, quorum);
        return target.isEmpty() && !avoid.isEmpty() ? choice.target(targets, stream, quorum) : target;
    }

    /** A node stops when its disk is full, so a copy must not go on until then. See {@link WorkItem#target}. */
    private NodeList retreatOf(StreamRecord record) {
        NodeList roomy = record.nodes()
                .filter(id ->
                        record.quorum().contains(id) || !tables.nodes.get(id).isNearlyFull());
        return roomy.size() < record.nodes().size() ? roomy : NodeList.EMPTY;
    }

    private boolean isAbandoned(StreamName stream, Row row) {
        return row.record().isMoving()
                && !targets.needsRepair(row.record().quorum())
                && waves.active().stream()
                        .noneMatch(
                                wave -> wave.state == WaveStatus.State.RUNNING && waves.isPending(wave, stream, row));
    }

    private Work drops(@Nullable StreamName after, int limit) {
        List<StreamName> streams = tables.drops.list(node, after, limit);
        List<WorkItem> items = streams.stream()
                .map(stream ->
                        new WorkItem(stream, tables.records.stored(stream).record(), NodeList.EMPTY))
                .toList();
        return new Work(items, streams.size() < limit ? null : streams.getLast());
    }
}
